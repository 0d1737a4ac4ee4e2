"""A column that is renamed behind Debezium turns null row by row, and nothing stops.

Promise P209 (docs/guides/kafka.md, "CDC with Debezium"): with the guide's configuration, a table that follows Debezium
ends equal to the one upstream. P133: the source stops at an event that shows a lost value.

Steps: Debezium has the shipped configuration. Upstream, `price` is renamed to `net_price`, and then another column of
two rows is updated. With CONTROL=1 nothing is renamed.

Expected: the prices stay, or the source stops and says that the column is gone, as a PostgreSQL source does.
Seen: the prices of the two rows become null, so sum(price) falls from 60 to 30. The source is `running`, with nothing
refused.

Cause (read): each event's schema shows that the column has gone and another has come. `DebeziumEvents::notations` in
crates/connectors/src/kafka/source/debezium.rs reads the schema only for its types, and `Objects::fill_row` in
crates/codec/src/decode/objects.rs gives null, or the default, to a column that no member names. The upsert then
overwrites the value.
"""

import time

from connectkit import BROKERS, CONTROL, Debezium, Kafka, connector, session
from rig import Postgres, Serve, must, until, verdict, view

postgres = Postgres()
db = session(postgres)
kafka = Kafka()
kafka.create("erp.public.orders")
db.execute(
    "CREATE TABLE orders (id int PRIMARY KEY, price int, is_paid boolean); INSERT INTO orders VALUES (1, 10, false), (2, 20, false), (3, 30, false)"
)
A = Serve().addr
must(
    A,
    f"""CREATE TABLE orders (id int PRIMARY KEY, price int, is_paid boolean);
            CREATE MATERIALIZED VIEW total AS SELECT sum(price)::int, count(*) FILTER (WHERE is_paid) FROM orders;
            CREATE SOURCE cdc INTO orders FROM KAFKA (brokers = '{BROKERS}', topic = 'erp.public.orders', format = 'debezium', replica_identity = 'full')""",
)


def total():
    return view(A, "total")[1]["rows"][0]


debezium = Debezium(postgres)
assert until(lambda: total() == [60, 0] and "Processing messages" in debezium.log(), 100)
if not CONTROL:
    db.execute("ALTER TABLE orders RENAME price TO net_price")
db.execute("UPDATE orders SET is_paid = true WHERE id <= 2")
assert until(lambda: total()[1] == 2 or connector(A, "cdc")["error"], 60)
time.sleep(2)
source = connector(A, "cdc")
verdict(
    total()[0] != 60,
    f"the prices total 60 in PostgreSQL and {total()[0]} here; the source is {source['status']}, with the error {source['error']}",
)
