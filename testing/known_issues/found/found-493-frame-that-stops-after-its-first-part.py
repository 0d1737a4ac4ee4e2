"""The Python client loses the rest of a frame that stopped after its first part, if it is resent after its receipt is forgotten.

Promise (the docstring of `Producer`): a batch that is sent again under its sequence is applied exactly once.
Steps: a constraint refuses the second part of a frame. The program sends other batches for over a minute, the constraint is
dropped, and the program sends the frame again under its sequence.
Expected: all 20,000 rows are there. Seen: the frame is acknowledged as a duplicate, and only its first part is there.
"""
import pyarrow
from rig import *
sys.path.insert(0, os.environ["DELTAFLOW_SOURCE"] + "/clients/python")
from deltaflow import Client, Failure, Producer

addr = Serve().addr
# No gateway decodes 20,000 rows of this many columns at once.
columns = ", ".join(f"c{number} text" for number in range(200))
must(addr, f"CREATE TABLE t (n int CONSTRAINT unlucky CHECK (n <> 200), {columns}); CREATE TABLE other (n int)")
frame = pyarrow.table({"n": range(20_000)})
producer = Producer(Client("http://" + addr))
try: producer.insert_frame("t", frame)
except Failure as failure: assert failure.code == "bad_row", failure
for number in range(80):
    producer.insert("other", [{"n": number}])
    time.sleep(1)
must(addr, "ALTER TABLE t DROP CONSTRAINT unlucky")
producer.next_sequence = 1
producer.insert_frame("t", frame)
[[count]] = must(addr, "SELECT count(*) FROM t")["rows"]
verdict(count != 20_000, f"the frame was acknowledged, and the table has {count} of its 20,000 rows")
