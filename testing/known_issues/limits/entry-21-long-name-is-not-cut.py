"""A value of the type `name` is not cut at 63 bytes (K21).

Expected: the query has PostgreSQL's answer.
"""

from connectkit import session
from rig import Postgres, Serve, verdict

QUERY = "SELECT length(repeat('x', 70)::name)"
ours, theirs = (session(server).execute(QUERY).fetchall() for server in (Serve(), Postgres()))
verdict(ours != theirs, f"{QUERY} gives {ours}, and in PostgreSQL {theirs}")
