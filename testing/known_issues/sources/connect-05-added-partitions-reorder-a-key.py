"""After partitions are added to Debezium's topic, a source that reads a backlog lets old versions of rows win.

Promise P209 (docs/guides/kafka.md, "CDC with Debezium"): with the guide's configuration, a table that follows Debezium
ends equal to the one upstream. The guide allows for new partitions of a source's topic: "Partitions that are added
later are read from their start". It warns against adding them only for a sink's topic.

Steps: Debezium has the shipped configuration, and a topic of one partition. The source is paused, as it might be down
or slow. Every row's price becomes 2. The topic gets three more partitions, as is usual when a consumer lags. Every
price becomes 3, and a tenth of the rows are deleted. The source is resumed. A source that is created later reads the
same backlog. With CONTROL=1 the topic has four partitions from the start.

Expected: the table equals PostgreSQL's, or the source stops and says why.
Seen: thousands of rows keep the price 2, and deleted rows come back, for good. The source is `running`, with nothing
refused.

Cause (read, and fits the control): a key's later events are in another partition. `TopicReader` in
crates/connectors/src/kafka/source/reader.rs follows all partitions at once, and applies events in the order in which
they arrive, so the short new partitions overtake the long old one. Nothing compares `source.lsn` between partitions, or
finishes the old ones first.
"""

import json
import time

from connectkit import BROKERS, CONTROL, Debezium, Kafka, connector, session
from rig import Postgres, Serve, must, until, verdict

ROWS, TOPIC = 5000, "erp.public.orders"
postgres = Postgres()
db = session(postgres)
kafka = Kafka()
kafka.create(TOPIC, 4 if CONTROL else 1)
db.execute(
    f"CREATE TABLE orders (id int PRIMARY KEY, price int); INSERT INTO orders SELECT n, 1 FROM generate_series(1, {ROWS}) n"
)
A = Serve().addr
must(
    A,
    f"""CREATE TABLE orders (id int PRIMARY KEY, price int);
            CREATE SOURCE cdc INTO orders FROM KAFKA (brokers = '{BROKERS}', topic = '{TOPIC}', format = 'debezium', replica_identity = 'full')""",
)
QUERY = "SELECT price, count(*) FROM orders GROUP BY price ORDER BY price"


def here():
    return must(A, QUERY)["rows"]


# Kafka's producer learns of new partitions within five minutes by default. The setting only shortens that wait.
debezium = Debezium(postgres, worker="producer.metadata.max.age.ms=1000\n")
assert until(lambda: here() == [[1, ROWS]] and "Processing messages" in debezium.log(), 100)
must(A, "ALTER SOURCE cdc PAUSE")
time.sleep(1)


def wait_for(records):
    assert until(lambda: len(kafka.read(TOPIC)) >= records, 60, 1)


db.execute("UPDATE orders SET price = 2")
wait_for(2 * ROWS)
if not CONTROL:
    kafka.grow(TOPIC, 4)
    time.sleep(3)
db.execute("UPDATE orders SET price = 3; DELETE FROM orders WHERE id % 10 = 0")
wait_for(3 * ROWS + ROWS // 5)
must(A, "ALTER SOURCE cdc RESUME")
upstream = [list(row) for row in db.execute(QUERY)]


def has_ended():
    source = connector(A, "cdc")
    return source["error"] or sum(json.loads(str(source["offsets"]))) >= 3 * ROWS + ROWS // 5


assert until(has_ended, 60)
time.sleep(2)
source = connector(A, "cdc")
verdict(
    here() != upstream and not source["error"],
    f"(price, rows) is {upstream} in PostgreSQL and {here()} here; the source is {source['status']}, with the error {source['error']} "
    f"and {source['refused_rows']} refused records",
)
