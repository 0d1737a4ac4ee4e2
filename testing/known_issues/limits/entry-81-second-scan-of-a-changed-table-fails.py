"""A read-only REPEATABLE READ transaction cannot scan a table again once another client has written to it (K81).

Expected: the second scan has the rows of the first, as in PostgreSQL.
"""

import psycopg
from connectkit import session
from rig import Serve, must, verdict

server = Serve()
must(server.addr, "CREATE TABLE t (n int); INSERT INTO t VALUES (1)")
reader = session(server)
reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
assert reader.execute("SELECT count(*) FROM t").fetchall() == [(1,)]
must(server.addr, "INSERT INTO t VALUES (2)")
try:
    second = reader.execute("SELECT n FROM t").fetchall()
except psycopg.errors.SerializationFailure as error:
    second = f"{error.sqlstate}: {error}"
verdict(second != [(1,)], f"the second scan gives {second}")
