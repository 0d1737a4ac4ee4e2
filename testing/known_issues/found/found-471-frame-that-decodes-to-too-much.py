"""The Python client cannot insert a data frame whose batch is too large once it is decoded.

`insert_frame` says that it sends a frame in as many batches as it takes.
Steps: under --memory 256MiB, insert 3,000 rows whose categorical column has one string of 10 kB.
Expected: all are inserted. Seen: the call raises 413, and none is.
"""
import pyarrow
from rig import *
sys.path.insert(0, os.environ["DELTAFLOW_SOURCE"] + "/clients/python")
from deltaflow import Client, Failure, Producer

addr = Serve(memory="256MiB").addr
must(addr, "CREATE TABLE t (note text)")
frame = pyarrow.table({"note": pyarrow.DictionaryArray.from_arrays([0] * 3_000, ["x" * 10_000])})
try: Producer(Client("http://" + addr)).insert_frame("t", frame)
except Failure as failure: assert failure.code == "too_large", failure
[[count]] = must(addr, "SELECT count(*) FROM t")["rows"]
verdict(count != 3_000, f"the table has {count} of the frame's 3,000 rows")
