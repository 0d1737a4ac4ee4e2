"""A PostgreSQL source keeps the wrong name in a `regclass` value if two sequences exchanged names and exchanged them back between two of its checks.

Promise (docs/guides/postgres.md): "all of a source's tables together equal the publication just after one transaction", where a column of such a type "holds its text".

Steps: in one transaction, exchange the names of two sequences, insert a row that names one, and exchange them again.

Expected: the value is the sequence's present name, or the source stops and says why.
Seen: the value is the other name. The stream prints it as it was at the insert, and an object still has that name.
"""
from rig import *
from common import *

postgres, addr = Postgres(), Serve().addr
db = upstream(postgres)
db.execute("CREATE SEQUENCE a; CREATE SEQUENCE b; CREATE TABLE t (named regclass); CREATE PUBLICATION p FOR TABLE t")
must(addr, f"CREATE SOURCE s FROM POSTGRES ({server(postgres)}, publication = 'p')")
wait_until_running(addr, "s")
EXCHANGE = "ALTER SEQUENCE a RENAME TO c; ALTER SEQUENCE b RENAME TO a; ALTER SEQUENCE c RENAME TO b"
db.execute(f"{EXCHANGE}; INSERT INTO t VALUES ('a'); {EXCHANGE}")
assert until(lambda: rows(addr, "TABLE t"), 60, 0.2)
there = db.execute("SELECT named::text FROM t").fetchall()
is_right = until(lambda: rows(addr, "TABLE t") == there, 10, 0.5)
verdict(not is_right, f"PostgreSQL has {there}, and DeltaFlow has {rows(addr, 'TABLE t')}")
