"""With the guide's configuration of Debezium, the copy of a partitioned table gets its snapshot and then never changes.

Promise P209 (docs/guides/kafka.md, "CDC with Debezium"): with the guide's configuration, a table that follows Debezium
ends equal to the one upstream. The guide says nothing of partitioned tables.

Steps: `orders` is partitioned upstream, and the source reads its topic, `erp.public.orders`. After the snapshot, a row
is inserted, one is updated and one is deleted. With CONTROL=1 the table is not partitioned.

Expected: the table equals PostgreSQL's, or the source stops and says why.
Seen: it keeps the snapshot's rows for good. The source is `running`, with no lag and no error.

Cause (seen in the topics): Debezium's snapshot writes the parent's rows to the parent's topic, and its stream writes
each change to the topic of the partition, since packaging/debezium/postgres.properties does not set
`publish.via.partition.root`. With EXTRA=publish.via.partition.root=true the table follows.
"""

import os

from connectkit import BROKERS, CONTROL, Debezium, Kafka, connector, session
from rig import Postgres, Serve, must, say, until, verdict

postgres = Postgres()
db = session(postgres)
kafka = Kafka()
kafka.create("erp.public.orders")
db.execute(
    "CREATE TABLE orders (id int PRIMARY KEY, price int)"
    + (
        ""
        if CONTROL
        else """ PARTITION BY RANGE (id);
              CREATE TABLE orders_low PARTITION OF orders FOR VALUES FROM (0) TO (100); CREATE TABLE orders_high PARTITION OF orders DEFAULT"""
    )
)
db.execute("INSERT INTO orders VALUES (1, 10), (101, 20)")
A = Serve().addr
must(
    A,
    f"""CREATE TABLE orders (id int PRIMARY KEY, price int);
            CREATE SOURCE cdc INTO orders FROM KAFKA (brokers = '{BROKERS}', topic = 'erp.public.orders', format = 'debezium', replica_identity = 'full')""",
)
QUERY = "SELECT * FROM orders ORDER BY id"
here, error = lambda: must(A, QUERY)["rows"], lambda: connector(A, "cdc")["error"]
debezium = Debezium(postgres, extra=os.environ.get("EXTRA", ""))
assert until(lambda: "Processing messages" in debezium.log(), 100)
until(lambda: len(here()) == 2 or error(), 10)
say("after the snapshot:", here())
db.execute(
    "INSERT INTO orders VALUES (2, 30); UPDATE orders SET price = 11 WHERE id = 1; DELETE FROM orders WHERE id = 101"
)
upstream = [list(row) for row in db.execute(QUERY)]
until(lambda: here() == upstream or error(), 20)
say(
    "records by topic:",
    {topic: len(kafka.read(topic)) for topic in kafka.admin.list_topics(timeout=30).topics if topic.startswith("erp.")},
)
verdict(
    here() != upstream and not error(),
    f"PostgreSQL has {upstream} and the table has {here()}; the source is {connector(A, 'cdc')['status']}, with the error {error()}",
)
