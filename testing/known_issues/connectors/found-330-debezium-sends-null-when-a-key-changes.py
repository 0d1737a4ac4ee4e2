"""A Debezium update that changes a row's key, and leaves out a large value of some types, replaces that value with null.

Promise (docs/guides/kafka.md): "A truncation is refused, and so is an update that leaves out a large unchanged value."

Steps: run Debezium on a table with the default replica identity. Insert a row with a large `float8[]`, and change its key.

Expected: the new row is refused, or has the value.
Seen: the value is null. Debezium sends a delete and a create, and the table has no earlier value under the new key.
"""
from rig import *
from common import *

postgres, kafka, addr = Postgres(), Kafka(), Serve().addr
db = upstream(postgres)
TABLE = "CREATE TABLE t (id int PRIMARY KEY, version int, large float8[])"
db.execute(f"{TABLE}; INSERT INTO t SELECT 1, 1, array_agg(random()) FROM generate_series(1, 3000); CREATE PUBLICATION p FOR TABLE t")
kafka.create("erp.public.t")
must(addr, f"{TABLE}; CREATE SOURCE cdc INTO t FROM KAFKA (brokers = '{kafka.brokers}', topic = 'erp.public.t', format = 'debezium')")
start_debezium(kafka, postgres, "p")
assert until(lambda: rows(addr, "SELECT 1 FROM t"), 200, 0.5)
db.execute("UPDATE t SET id = 3; INSERT INTO t VALUES (2)")
assert until(lambda: rows(addr, "SELECT 1 FROM t WHERE id = 2"), 100, 0.5)
held = rows(addr, "SELECT version, cardinality(large) FROM t WHERE id = 3")
verdict(held and held[0][1] != 3000, f"the row's version and the length of its array are {held}")
