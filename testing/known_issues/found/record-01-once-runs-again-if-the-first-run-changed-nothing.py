"""A second request with the same `once` deletes a confirmed row, if the first run matched none. Promise, in
docs/reference/http.md: "a second request with the same value gets 409 `already_applied` and changes no rows, at any
gateway". Steps: `DELETE ... WHERE n = 1` with once=tab-1 matches nothing and gets 200. That row is then inserted, the
server restarts, and the request is repeated.
Expected: 409, and the row stays. Seen: 200, and the row is gone. Rows are still committed by at most one of the two.
Cause: `persist` in crates/gateway/src/session/commit.rs claims the identity in the log only if there is something to
commit. Otherwise only one gateway's memory has it. CONTROL=1 leaves out the restart.
"""

import os

from rig import Serve, call, must, verdict

server = Serve()
A = server.addr


def delete():
    return call(A, "POST", "/v1/sql?once=tab-1", "DELETE FROM t WHERE n = 1")[0]


must(A, "CREATE TABLE t (n int)")
assert delete() == 200
must(A, "INSERT INTO t VALUES (1)")
if not os.environ.get("CONTROL"):
    server.kill()
    assert server.start()
status, rows = delete(), must(A, "TABLE t")["rows"]
verdict(rows != [[1]], f"the repeated request got {status}, and the table has {rows}")
