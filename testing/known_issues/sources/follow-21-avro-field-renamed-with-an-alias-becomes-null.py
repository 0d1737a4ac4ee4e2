"""An Avro field that is renamed with an alias leaves its column null, and nothing is refused.

Promise P212 (docs/guides/kafka.md, Avro): "fields are matched with columns by name, and a schema may change at any
time". The guide does not mention aliases, which are Avro's way to rename a field, and which let a registry accept the
change as compatible.

Steps: a producer renames `price` to `net_price`, with `"aliases": ["price"]`. The table has `price`. With CONTROL=1
nothing is renamed.

Expected: the column is filled, or the record is refused.
Seen: every later row has a null price. The source is `running`.

Cause (read): the reader of schemas in crates/codec keeps no aliases, and a source ignores a member that names no
column.
"""

from followkit import BROKERS, CONTROL, Kafka, Registry, connector
from rig import Serve, must, until, verdict

kafka = Kafka()
kafka.create("orders")
registry = Registry()
A = Serve().addr
producer = kafka.producer()
before = {"name": "price", "type": "int"}
after = before if CONTROL else {"name": "net_price", "type": "int", "aliases": ["price"]}
for field in (before, after):
    producer.produce(
        "orders", registry.encode("orders", [{"name": "id", "type": "int"}, field], {"id": 1, field["name"]: 5})
    )
producer.flush(30)
must(
    A,
    f"""CREATE TABLE orders (id int, price int);
            CREATE SOURCE shop INTO orders FROM KAFKA (brokers = '{BROKERS}', topic = 'orders', avro_registry = '{registry.url}')""",
)
assert until(
    lambda: (
        len(must(A, "SELECT FROM orders UNION ALL SELECT FROM shop_refused")["rows"]) == 2
        or connector(A, "shop")["error"]
    ),
    60,
)
prices = must(A, "SELECT price FROM orders ORDER BY 1")["rows"]
verdict([None] in prices, f"the records have the prices 5 and 5, and the table {prices}")
