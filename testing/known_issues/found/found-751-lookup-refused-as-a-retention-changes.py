"""A role without LOGIN is refused a lookup at the moment that its table's retention is altered.

Steps: alter a table's retention up to 100 times, and after each read the table by its key with a role that may not send SQL.
Expected: every read is answered. Seen: 403, "this token's role may not send SQL".
"""
from rig import *

serve = Serve(token="sesame")
must(serve.addr, """CREATE TABLE t (k int PRIMARY KEY, at timestamptz NOT NULL) WITH (event_time = 'at', lateness = '1 hour', retention = '1 hour');
    CREATE ROLE app; GRANT SELECT ON t TO app""", token="sesame")
token = must(serve.addr, "CREATE TOKEN app FOR ROLE app", token="sesame")["rows"][0][1]
for hours in range(2, 102):
    must(serve.addr, f"ALTER TABLE t SET (retention = '{hours} hours')", token="sesame")
    status, answer = call(serve.addr, "GET", "/v1/tables/t/rows?where.k=eq.1", token=token)
    if status == 403: break
verdict(status == 403, f"after {hours - 1} alterations the read got {status}: {answer}")
