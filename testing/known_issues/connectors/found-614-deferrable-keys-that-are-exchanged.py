"""A source loses a row if one statement upstream exchanges two keys that are `DEFERRABLE`.

Promise (docs/guides/kafka.md): "give the table the primary key that it has upstream."

Steps: run Debezium on a table with such a key and `REPLICA IDENTITY FULL`. Insert the rows 1 and 2, and exchange their keys.

Expected: the table has both rows, or one is refused.
Seen: row 2 is missing. Debezium sends the create of key 2 before the delete of the row that had that key.
"""
from rig import *
from common import *

postgres, kafka, addr = Postgres(), Kafka(), Serve().addr
db = upstream(postgres)
db.execute("CREATE TABLE t (id int PRIMARY KEY DEFERRABLE, name text); ALTER TABLE t REPLICA IDENTITY FULL")
db.execute("INSERT INTO t VALUES (1, 'a'), (2, 'b'); CREATE PUBLICATION p FOR TABLE t")
kafka.create("erp.public.t")
must(addr, f"CREATE TABLE t (id int PRIMARY KEY, name text); CREATE SOURCE cdc INTO t FROM KAFKA (brokers = '{kafka.brokers}', topic = 'erp.public.t', format = 'debezium')")
start_debezium(kafka, postgres, "p")
assert until(lambda: rows(addr, "SELECT 1 FROM t"), 200, 0.5)
db.execute("UPDATE t SET id = 3 - id; INSERT INTO t VALUES (9)")
assert until(lambda: rows(addr, "SELECT 1 FROM t WHERE id = 9"), 100, 0.5)
held = rows(addr, "SELECT * FROM t WHERE id < 9 ORDER BY id")
verdict(held != [(1, "b"), (2, "a")] and not rows(addr, "TABLE cdc_refused"), f"the table has {held}")
