"""A new source of Debezium's events starts on a topic whose beginning has expired, and its table lacks rows for good.

Promises P209 and P133 (docs/guides/kafka.md): with the guide's configuration the table ends equal to the one upstream,
and the source stops with `history_gone` if a record of Debezium's "left the topic before it was read. The table would
lack a row".

Steps: Debezium has the shipped configuration, and its topic has Kafka's default policy, `delete`, which keeps records
for a week. The week is stood in for by deleting the snapshot's records, as retention does. One row is updated. Then the
source is created, with no `start`. With CONTROL=1 no record is deleted.

Expected: the source stops with `history_gone`, or at least notes the missing offsets. It does so if it had read one
record before.
Seen: the table has 1 row of 100. The source is `running`, and has refused nothing.

Cause (read): `TopicReader::open` in crates/connectors/src/kafka/source/reader.rs starts a new source at each
partition's first offset, and does not ask whether that is 0, nor whether the first event belongs to a snapshot.
"""

import time

from confluent_kafka import TopicPartition
from followkit import BROKERS, CONTROL, Debezium, Kafka, connector, rows_or_none, session
from rig import Postgres, Serve, must, sql, until, verdict

TOPIC = "erp.public.orders"
postgres = Postgres()
db = session(postgres)
kafka = Kafka()
kafka.create(TOPIC)
db.execute("CREATE TABLE orders (id int PRIMARY KEY, price int); INSERT INTO orders SELECT generate_series(1, 100), 1")
debezium = Debezium(postgres)
assert until(lambda: "Processing messages" in debezium.log() and len(kafka.read(TOPIC)) == 100, 100, 0.5)
db.execute("UPDATE orders SET price = 2 WHERE id = 1")
assert until(lambda: len(kafka.read(TOPIC)) == 101, 60, 0.5)
if not CONTROL:
    [done.result(30) for done in kafka.admin.delete_records([TopicPartition(TOPIC, 0, 100)]).values()]

A = Serve().addr
must(A, "CREATE TABLE orders (id int PRIMARY KEY, price int)")
status, answer = sql(
    A,
    f"CREATE SOURCE cdc INTO orders FROM KAFKA (brokers = '{BROKERS}', topic = '{TOPIC}', format = 'debezium', replica_identity = 'full')",
)
if status != 200:
    verdict(False, f"the source is refused: {answer}")
assert until(
    lambda: rows_or_none(A, "SELECT price FROM orders WHERE id = 1") == [[2]] or connector(A, "cdc")["error"], 60
)
time.sleep(3)
count, refused = (must(A, f"SELECT count(*) FROM {table}")["rows"][0][0] for table in ("orders", "cdc_refused"))
source = connector(A, "cdc")
verdict(
    count != 100 and not refused and not source["error"],
    f"PostgreSQL has 100 orders and the table {count}; the source is {source['status']}, with the error {source['error']} and {refused} refused records",
)
