"""A role's own views are not under its MEMORY LIMIT.

Steps: a role with a limit of 1 MB creates a view that must keep 100,000 different texts of 96 bytes.
Expected: the view is refused or suspended. Seen: it answers.
"""
import time

from rig import Serve, must, sql, until, verdict

OWNER = "sesame"
addr = Serve(token=OWNER).addr
must(addr, """CREATE TABLE t (n int); INSERT INTO t SELECT generate_series(1, 100000);
    CREATE ROLE analyst LOGIN MEMORY LIMIT 1 MB VIEW LIMIT 1; GRANT SELECT ON t TO analyst""", token=OWNER)
token = sql(addr, "CREATE TOKEN analyst FOR ROLE analyst", token=OWNER)[1]["rows"][0][1]
text = "md5(n::text) || md5((-n)::text) || md5(n || 'x')"
created = sql(addr, f"CREATE MATERIALIZED VIEW own AS SELECT count(DISTINCT {text}) FROM t", token=token, timeout=120)
assert created[0] in (200, 413), created
time.sleep(3)
verdict(created[0] == 200 and until(lambda: sql(addr, "TABLE own", token=token)[0] == 200, 120), f"its creation got {created[0]}")
