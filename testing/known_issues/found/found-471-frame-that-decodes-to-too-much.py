"""The Python client cannot insert a data frame whose batch is too large once it is decoded.

`insert_frame` says that it sends a frame in as many batches as it takes.
Steps: under --memory 256MiB, insert 10,000 vectors of 384 floats, and 3,000 rows whose categorical column has one string
of 10 kB.
Expected: all are inserted. Seen: each call raises 413, and none is.
"""
import pyarrow
from rig import *
sys.path.insert(0, os.environ["DELTAFLOW_SOURCE"] + "/clients/python")
from deltaflow import Client, Failure, Producer

addr = Serve(memory="256MiB").addr
must(addr, "CREATE TABLE t (vector real[], note text)")
vectors = pyarrow.array([[n / 7 for n in range(384)]] * 10_000, pyarrow.list_(pyarrow.float32()))
notes = pyarrow.DictionaryArray.from_arrays([0] * 3_000, ["x" * 10_000])
for frame in [pyarrow.table({"vector": vectors}), pyarrow.table({"note": notes})]:
    try: Producer(Client("http://" + addr)).insert_frame("t", frame)
    except Failure as failure: assert failure.code == "too_large", failure
[[count]] = must(addr, "SELECT count(*) FROM t")["rows"]
verdict(count != 13_000, f"the table has {count} of the frames' 13,000 rows")
