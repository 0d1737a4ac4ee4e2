"""After a source restarts, an event that Debezium repeats takes its row back to an earlier value (K13).

Steps: a row is updated twice, and the server restarts. The first update's event is then sent again, as Debezium does
after a crash. With CONTROL=1 the server does not restart.
Expected: the row keeps its latest value.
"""

from connectkit import BROKERS, CONTROL, Debezium, Kafka, rows_or_none, session
from rig import Postgres, Serve, must, until, verdict

TOPIC = "erp.public.t"
postgres = Postgres()
db = session(postgres)
db.execute("CREATE TABLE t (id int PRIMARY KEY, version int); INSERT INTO t VALUES (1, 0)")
kafka = Kafka()
kafka.create(TOPIC)
debezium = Debezium(postgres)
server = Serve()
A = server.addr
must(
    A,
    f"""CREATE TABLE t (id int PRIMARY KEY, version int); CREATE SOURCE erp INTO t
        FROM KAFKA (brokers = '{BROKERS}', topic = '{TOPIC}', format = 'debezium', replica_identity = 'full')""",
)
assert until(lambda: rows_or_none(A, "TABLE t") and "Processing messages" in debezium.log(), 180)
db.execute("UPDATE t SET version = 1")
db.execute("UPDATE t SET version = 2")
assert until(lambda: rows_or_none(A, "TABLE t") == [[1, 2]], 90)
if not CONTROL:
    server.kill()
    assert server.start()

event = kafka.read(TOPIC)[1]
producer = kafka.producer()
producer.produce(TOPIC, event.value(), event.key(), headers=event.headers())
assert producer.flush(60) == 0
# A later event shows when the source has passed the repeated one.
db.execute("INSERT INTO t VALUES (2, 0)")
assert until(lambda: rows_or_none(A, "SELECT 1 FROM t WHERE id = 2"), 90)
[[version]] = must(A, "SELECT version FROM t WHERE id = 1")["rows"]
verdict(version != 2, f"the row was read at version 2, and is now at version {version}")
