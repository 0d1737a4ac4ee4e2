"""A negative zero loses its sign (K21).

Expected: the query has PostgreSQL's answer.
"""

from connectkit import session
from rig import Postgres, Serve, verdict

QUERY = "SELECT x::text, atan2(x, -1) < 0 FROM (VALUES ('-0'::float8)) v (x)"
ours, theirs = (session(server).execute(QUERY).fetchall() for server in (Serve(), Postgres()))
verdict(ours != theirs, f"{QUERY} gives {ours}, and in PostgreSQL {theirs}")
