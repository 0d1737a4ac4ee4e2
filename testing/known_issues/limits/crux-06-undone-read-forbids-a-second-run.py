"""A serializable transaction that has rolled back a read gets 40001 although nobody has written, if it has read a view of now().

With CONTROL=1 the savepoint is released instead.
Expected: it commits.
"""

import psycopg
from connectkit import CONTROL, session
from rig import Serve, verdict

client = session(Serve())
client.execute("CREATE TABLE t (at timestamptz); CREATE TABLE u (n int)")
client.execute("CREATE MATERIALIZED VIEW recent AS SELECT count(*) FROM t WHERE at > now() - interval '1 day'")
client.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE recent; SAVEPOINT s; TABLE t")
client.execute("RELEASE s" if CONTROL else "ROLLBACK TO s")
refusal = None
try:
    client.execute("INSERT INTO u VALUES (1); COMMIT")
except psycopg.errors.SerializationFailure as error:
    refusal = error.sqlstate
verdict(refusal, f"the commit on an idle server has the error {refusal}")
