"""A Debezium update that leaves out a large value of some types overwrites that value with null.

Promise (docs/guides/kafka.md): "A truncation is refused, and so is an update that leaves out a large unchanged value."

Steps: run Debezium on a table with the default replica identity. Insert a row with a large `float8[]`, and update another column. The same happens
to `numeric`, and to arrays of `smallint`, `numeric`, `boolean` and `timestamptz`.

Expected: the update is refused, or keeps the value.
Seen: the value is null. Debezium has no placeholder for these types, so its event is the same as for an update that sets the column to null.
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
db.execute("UPDATE t SET version = 2; INSERT INTO t VALUES (2)")
assert until(lambda: rows(addr, "SELECT 1 FROM t WHERE id = 2"), 100, 0.5)
held = rows(addr, "SELECT version, cardinality(large) FROM t WHERE id = 1")
verdict(held[0][1] != 3000, f"the row's version and the length of its array are {held}")
