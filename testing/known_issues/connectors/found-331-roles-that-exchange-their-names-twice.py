"""A PostgreSQL source that may not read `pg_authid` keeps the wrong name in a `regrole` value if two roles exchanged names and exchanged them back between two of its checks.

Promise (docs/guides/postgres.md): "all of a source's tables together equal the publication just after one transaction", where a column of such a type "holds its text".

Steps: in one transaction, exchange the names of two roles, insert a row that names one, and exchange them again.

Expected: the value is the role's present name, or the source stops and says why.
Seen: the value is the other name. The stream prints it as it was at the insert, and a role still has that name.
"""
from rig import *
from common import *

postgres, addr = Postgres(), Serve().addr
db = upstream(postgres)
db.execute("CREATE ROLE a; CREATE ROLE b; CREATE TABLE t (named regrole); CREATE PUBLICATION p FOR TABLE t")
db.execute("CREATE USER reader REPLICATION; GRANT SELECT ON t TO reader")
must(addr, f"CREATE SOURCE s FROM POSTGRES (host = '127.0.0.1:{postgres.port}', database = 'postgres', username = 'reader', publication = 'p')")
wait_until_running(addr, "s")
EXCHANGE = "ALTER ROLE a RENAME TO c; ALTER ROLE b RENAME TO a; ALTER ROLE c RENAME TO b"
db.execute(f"{EXCHANGE}; INSERT INTO t VALUES ('a'); {EXCHANGE}")
assert until(lambda: rows(addr, "TABLE t"), 60, 0.2)
there = db.execute("SELECT named::text FROM t").fetchall()
is_right = until(lambda: rows(addr, "TABLE t") == there, 10, 0.5)
verdict(not is_right, f"PostgreSQL has {there}, and DeltaFlow has {rows(addr, 'TABLE t')}")
