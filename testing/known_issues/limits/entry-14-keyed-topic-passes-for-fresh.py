"""The topic of a keyed sink does not say that a source of its view has stopped, as one of changes does (K14).

Expected: its consumers get some sign of that.
"""

from connectkit import BROKERS, Kafka, connector, follow_events, send_event
from rig import Serve, must, until, verdict

kafka = Kafka()
for topic in ("t", "changes", "upsert"):
    kafka.create(topic)
A = Serve().addr
follow_events(A)
must(A, "CREATE MATERIALIZED VIEW v AS SELECT * FROM t")
for kind in ("changes", "upsert"):
    options = f"brokers = '{BROKERS}', topic = '{kind}', format = '{kind}', key = 'id'"
    must(A, f"CREATE SINK as_{kind} FROM v INTO KAFKA ({options})")
send_event(kafka, 0, "c", lsn=1, ms=1, id=1)
assert until(lambda: kafka.read("upsert"), 180)
must(A, "ALTER SOURCE s PAUSE")
assert until(lambda: any(b'"stale":true' in record.value() for record in kafka.read("changes")), 180)
count = len(kafka.read("upsert"))
verdict(count == 1, f"the source is {connector(A, 's')['status']}, and the keyed topic has gained {count - 1} records")
