"""A PostgreSQL source keeps the wrong name in a `regclass` value if its table came and went between two checks, and meanwhile hid another of the same name.

Promise (docs/guides/postgres.md): "all of a source's tables together equal the publication just after one transaction", where a column of such a type "holds its text".

Steps: in one transaction, create a table in the first schema of the source's search path, with the name of one in the second. Insert a row that names it, and drop it.

Expected: the value is the id that the table had, or the source stops and says why.
Seen: the value is the name. The stream prints it as it was at the insert, and the other table has that name.
"""
from rig import *
from common import *

postgres, addr = Postgres(), Serve().addr
db = upstream(postgres)
db.execute("CREATE SCHEMA postgres; CREATE TABLE public.named (); CREATE TABLE public.t (named regclass); CREATE PUBLICATION p FOR TABLE t")
must(addr, f"CREATE SOURCE s FROM POSTGRES ({server(postgres)}, publication = 'p')")
wait_until_running(addr, "s")
db.execute("CREATE TABLE postgres.named (); INSERT INTO t VALUES ('postgres.named'); DROP TABLE postgres.named")
assert until(lambda: rows(addr, "TABLE t"), 60, 0.2)
there = db.execute("SELECT named::text FROM t").fetchall()
is_right = until(lambda: rows(addr, "TABLE t") == there, 20, 0.5)
verdict(not is_right, f"PostgreSQL has {there}, and DeltaFlow has {rows(addr, 'TABLE t')}")
