"""If Debezium does not count a snapshot's rows, as the shipped configuration has it do, one that is held up is deleted.

Expected: the row of a partition that has had no record since the snapshot began stays.
"""

from connectkit import Kafka, follow_events, rows_or_none, send_event
from rig import Serve, until, verdict

kafka = Kafka()
kafka.create("t", 2)
A = Serve().addr
follow_events(A)
send_event(kafka, 1, "c", lsn=1, ms=1, id=1)
assert until(lambda: rows_or_none(A, "SELECT id FROM t") == [[1]], 120)
send_event(kafka, 0, "first", lsn=2, ms=2, id=2)
send_event(kafka, 0, "last", lsn=2, ms=2, id=3)
is_deleted = until(lambda: rows_or_none(A, "SELECT min(id) FROM t") == [[2]], 120)
verdict(bool(is_deleted), f"the row whose read has yet to come {'is deleted' if is_deleted else 'stays'}")
