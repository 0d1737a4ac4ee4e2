"""A cursor that is not encrypted is accepted after its view was replaced by one with another order. Release 0.1.0 does the same.

Promise (docs/reference/http.md): a row that does not change meanwhile is on exactly one page.

Steps: read one page of a view, replace the view by one with the same rows in the opposite order, and read on.
Expected: 410, as for an encrypted cursor, or the other rows. Seen: 200, with rows 2 and 1 again, and never rows 4 to 9.
"""
from rig import *

addr = Serve().addr
must(addr, "CREATE TABLE t (id int); INSERT INTO t SELECT generate_series(1, 9); CREATE MATERIALIZED VIEW v AS SELECT id FROM t ORDER BY id")
first = view(addr, "v?limit=3", 60)[1]
must(addr, "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM t ORDER BY id DESC")
status, rest = view(addr, "v?limit=99&cursor=" + first["next"], 60)
if status == 410: verdict(False, "the client is told to start again")
listed = [row[0] for row in first["rows"] + rest["rows"]]
verdict(sorted(listed) != list(range(1, 10)), f"the pages listed {listed}")
