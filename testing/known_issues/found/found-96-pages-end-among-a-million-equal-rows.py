"""Paging cannot get past a million equal rows: the server refuses a cursor that it has just given. Release 0.1.0 does the same.

Promise (docs/reference/http.md): a row that does not change meanwhile is on exactly one page.

Steps: page through a view that has 1,030,000 copies of one row.
Expected: all of them. Seen: 400 "the cursor is not valid for this read" after 1,010,000 (MAX_TIES in crates/gateway/src/page/query.rs).
"""
from rig import *

addr = Serve().addr
must(addr, "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS TABLE t")
for _ in range(2): must(addr, "INSERT INTO t SELECT 1 FROM generate_series(1, 515000)")
listed, cursor = 0, ""
while True:
    status, page = view(addr, "v?limit=10000" + cursor, 60)
    if status != 200: verdict(True, f"after {listed} rows, the server's own cursor got {status}: {page}")
    listed += len(page["rows"])
    if not page["next"]: verdict(listed != 1030000, f"{listed} rows were listed")
    cursor = "&cursor=" + page["next"]
