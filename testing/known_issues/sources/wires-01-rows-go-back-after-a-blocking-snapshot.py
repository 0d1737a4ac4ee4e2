"""After a blocking snapshot, Debezium sends the changes that it has read already, and they take their rows back (K13).

Expected: the row keeps the value that the snapshot read.
"""

from connectkit import Kafka, connector, follow_events, rows_or_none, send_event
from rig import Serve, must, until, verdict

kafka = Kafka()
kafka.create("t")
A = Serve().addr
follow_events(A)
send_event(kafka, 0, "last", lsn=10, ms=30, id=1, v=2)
assert until(lambda: rows_or_none(A, "TABLE t") == [[1, 2]], 120)
send_event(kafka, 0, "u", lsn=11, ms=20, id=1, v=1)
assert until(lambda: connector(A, "s")["offsets"] == [2], 120)
rows = must(A, "TABLE t")["rows"]
verdict(rows != [[1, 2]], f"the snapshot read the value 2, and the table then has {rows}")
