"""A PostgreSQL source keeps the name in a `regclass` value if the table that it names came and went between two of its checks.

Promise (docs/guides/postgres.md): "all of a source's tables together equal the publication just after one transaction", where a column of such a type "holds its text".

Steps: in one transaction, create a table, insert a row that names it, and drop it.

Expected: the value is the table's former id, as in PostgreSQL, or the source stops and says why.
Seen: the value is the name. The stream prints it as it was at the insert, and PostgreSQL's catalog has no trace of the table.
"""
from rig import *
from common import *

postgres, addr = Postgres(), Serve().addr
db = upstream(postgres)
db.execute("CREATE TABLE t (named regclass); CREATE PUBLICATION p FOR TABLE t")
must(addr, f"CREATE SOURCE s FROM POSTGRES ({server(postgres)}, publication = 'p')")
wait_until_running(addr, "s")
db.execute("CREATE TABLE brief (); INSERT INTO t VALUES ('brief'); DROP TABLE brief")
assert until(lambda: rows(addr, "TABLE t"), 60, 0.2)
there = db.execute("SELECT named::text FROM t").fetchall()
is_right = until(lambda: rows(addr, "TABLE t") == there, 10, 0.5)
verdict(not is_right, f"PostgreSQL has {there}, and DeltaFlow has {rows(addr, 'TABLE t')}")
