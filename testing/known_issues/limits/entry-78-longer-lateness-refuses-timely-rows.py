"""After a `lateness` is made longer, a row within it is still refused, for hours (K78).

Expected: a row that is two hours old is accepted under a lateness of six, once the old limit's last 10 s are over.
"""

from rig import Serve, iso, must, now_ms, send, until, verdict

A = Serve().addr
must(A, "CREATE TABLE t (at timestamptz NOT NULL) WITH (append_only = true, event_time = 'at', lateness = '1 hour')")
altered = must(A, "ALTER TABLE t SET (lateness = '6 hours')")["time"]
assert until(lambda: must(A, "TABLE t")["time"] > altered + 11_000, 120)
status, answer = send(A, "t", f"at\n{iso(now_ms() - 2 * 3_600_000)}\n", timeout=60)
rows = must(A, "TABLE t")["rows"]
assert rows or "too_late" in str(answer), (status, answer)
verdict(not rows, f"under a lateness of six hours, a row of two hours ago gets {status} {answer}")
