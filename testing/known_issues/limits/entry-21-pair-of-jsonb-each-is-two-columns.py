"""The alias of `jsonb_each` in a select list gives two columns, and not one row value (K21).

Expected: the query has PostgreSQL's answer.
"""

from connectkit import session
from rig import Postgres, Serve, verdict

QUERY = "SELECT jsonb_each(jsonb_build_object('a', 1)) AS e"
ours, theirs = (session(server).execute(QUERY).fetchall() for server in (Serve(), Postgres()))
verdict(ours != theirs, f"{QUERY} gives {ours}, and in PostgreSQL {theirs}")
