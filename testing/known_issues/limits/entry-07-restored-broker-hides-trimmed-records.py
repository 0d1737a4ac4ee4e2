"""A source misses a record of a restored broker, if retention has removed just the records before its offset (K7).

Expected: the source stops, or notes the record that it never read.
"""

import shutil

from confluent_kafka import TopicPartition
from connectkit import Kafka, connector, follow_events, rows_or_none, send_event
from rig import SCRATCH, Serve, must, until, verdict

kafka = Kafka()
kafka.create("t")
server = Serve()
A = server.addr
follow_events(A)
send_event(kafka, 0, "c", lsn=1, ms=1, id=1)
assert until(lambda: rows_or_none(A, "SELECT id FROM t") == [[1]], 120)
server.kill()
kafka.process.kill()
kafka.process.wait()
shutil.rmtree(SCRATCH + "/kafka/t-0")
kafka.start()
send_event(kafka, 0, "c", lsn=2, ms=2, id=2)
send_event(kafka, 0, "c", lsn=3, ms=3, id=3)
for deletion in kafka.admin.delete_records([TopicPartition("t", 0, 1)]).values():
    deletion.result(120)
assert server.start()
assert until(lambda: rows_or_none(A, "SELECT 1 FROM t WHERE id = 3") or "lost" in str(connector(A, "s")["error"]), 120)
rows = must(A, "SELECT id FROM t ORDER BY id")["rows"]
verdict(rows == [[1], [3]] and not must(A, "TABLE s_refused")["rows"], f"of the ids 1 to 3, the table has {rows}")
