"""If Debezium is killed during its snapshot, rows that are deleted before it starts again stay in the table for good.

Promise P209 (docs/guides/kafka.md, "CDC with Debezium"): with the guide's configuration, a table that follows Debezium
ends equal to the one upstream. P133: the source stops before a missed delete makes its table wrong. The guide says of a
crash only that "a row may briefly go back to an earlier value".

Steps: Debezium has the shipped configuration. It is killed when it has sent a part of its first snapshot. Upstream, 10
rows that it has sent are deleted. Debezium is started again, takes its snapshot again, and streams one more insert.
With CONTROL=1 it is killed after its snapshot has ended, with the same deletes.

Expected: the table equals PostgreSQL's, or the source stops and says why.
Seen: the table keeps the 10 deleted rows. The source is `running`, with no error and nothing refused.

Cause (read, and seen in the topic): Debezium streams from the position of its second snapshot, so it never sends the
deletes. The topic shows that a snapshot has begun again, by a second read that has `source.snapshot` = "first" or
"first_in_data_collection", at a later `source.lsn`. `DebeziumEvents::read` in
crates/connectors/src/kafka/source/debezium.rs takes every read as a plain upsert. The same should hold for any later
snapshot, as after a lost slot.
"""

import json
import os
import time

from connectkit import BROKERS, CONTROL, Debezium, Kafka, connector, session
from rig import Postgres, Serve, must, say, until, verdict, view

ROWS = 60000
postgres = Postgres()
db = session(postgres)
kafka = Kafka()
kafka.create("erp.public.orders")
db.execute(
    f"CREATE TABLE orders (id int PRIMARY KEY, price int); INSERT INTO orders SELECT n, 1 FROM generate_series(1, {ROWS}) n"
)
A = Serve().addr
must(
    A,
    f"""CREATE TABLE orders (id int PRIMARY KEY, price int); CREATE MATERIALIZED VIEW total AS SELECT count(*), max(id) FROM orders;
            CREATE SOURCE cdc INTO orders FROM KAFKA (brokers = '{BROKERS}', topic = 'erp.public.orders', format = 'debezium', replica_identity = 'full')""",
)


def total():
    return view(A, "total")[1]["rows"][0]


debezium = Debezium(postgres, worker="offset.flush.interval.ms=1000\n")
assert until(lambda: total()[0] >= (ROWS if CONTROL else 100), 100, 0.02)
if CONTROL:
    time.sleep(4)
debezium.kill()
time.sleep(1)
say("Debezium was killed when it had sent", total()[0], "rows")
assert CONTROL or total()[0] < ROWS
db.execute("DELETE FROM orders WHERE id <= 10")
streams = debezium.log().count("Processing messages")
debezium.start()
assert until(lambda: debezium.log().count("Processing messages") > streams, 100)
db.execute(f"INSERT INTO orders VALUES ({ROWS + 1}, 1)")
assert until(lambda: total()[1] == ROWS + 1 or connector(A, "cdc")["error"], 100)
time.sleep(2)
if os.environ.get("SHOW"):
    for record in kafka.read("erp.public.orders"):
        event = record.value() and json.loads(record.value())["payload"]
        if event and event["source"]["snapshot"] != "true":
            say(record.offset(), event["op"], event["source"]["snapshot"], event["source"]["lsn"])
upstream, source = db.execute("SELECT count(*) FROM orders").fetchone()[0], connector(A, "cdc")
verdict(
    total()[0] != upstream and not source["error"],
    f"PostgreSQL has {upstream} rows and the table has {total()[0]}; the source is {source['status']}, with the error {source['error']} "
    f"and {source['refused_rows']} refused records",
)
