"""A backup that is taken during a PURGE restores with that statement's shadow views, which run for good.

Promises P104 and P105 (docs/operations/runbook.md): a backup restores the tables and views of one time. The manual
knows of shadow views that stay only "if the statement's gateway dies".

Steps: a table of 400,000 rows has a view. A job purges one key after another while a backup is taken, which is then
restored. That is tried up to four times. With CONTROL=1 the backup comes after a purge.

Expected: the restored engine has the table and its view.
Seen: it also maintains `counts (replacement N)` and a second copy of the table. After the view is dropped, DROP TABLE
is refused.

Cause (read): `Log::restore` in crates/log/src/compaction/backup.rs keeps the catalog as it was, and only the statement
that made a shadow view drops it (`ShadowViews` in crates/gateway/src/session/shadow_view.rs).
"""

import subprocess
import time

from followkit import CONTROL
from rig import BIN, SCRATCH, Serve, background, must, send, sql, until, verdict, view

server = Serve()
A = server.addr
must(
    A,
    "CREATE TABLE t (k int PRIMARY KEY, v int); CREATE MATERIALIZED VIEW counts AS SELECT v, count(*) FROM t GROUP BY v",
)
for first in range(0, 400_000, 100_000):
    assert send(A, "t", "k,v\n" + "".join(f"{k},{k % 10}\n" for k in range(first, first + 100_000)))[0] == 200
time.sleep(2)


def shadows(addr):
    return [name for (name,) in must(addr, "SELECT matviewname FROM pg_matviews")["rows"] if name != "counts"]


is_backed_up = False


def purge():
    for key in range(1 if CONTROL else 1000):
        if not is_backed_up:
            must(A, f"PURGE FROM t WHERE k = {key}")


for attempt in range(1 if CONTROL else 4):
    is_backed_up = False
    purging = background(purge)
    if CONTROL:
        purging.join()
    subprocess.run([BIN, "backup", f"{SCRATCH}/backup-{attempt}", "--http", A], check=True, capture_output=True)
    is_backed_up = True
    purging.join()
    restored = Serve("--restore", f"{SCRATCH}/backup-{attempt}", port=7300 + 10 * attempt)
    assert view(restored.addr, "counts", 60)[0] == 200
    if not until(lambda: not shadows(restored.addr), 20):
        break
left = shadows(restored.addr)
must(restored.addr, "DROP MATERIALIZED VIEW counts")
status, answer = sql(restored.addr, "DROP TABLE t")
verdict(left, f"20 s after the restore the catalog has the shadow views {left}, and DROP TABLE gets {status}")
