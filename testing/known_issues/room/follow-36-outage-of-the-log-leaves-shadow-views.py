"""A PURGE that meets a short outage of the log leaves its shadow views running for good, although its gateway lives.

Promise P146 (docs/operations/runbook.md, docs/reference/writes.md): such a statement changes nothing until it commits,
even if nodes fail. The manual knows of shadow views that stay only "if the statement's gateway dies".

Steps: both sequencers are killed while a purge's shadow views are built, and are started again once the statement has
got 503. With CONTROL=1 only one is killed.

Expected: once the log is back, the catalog is as it was.
Seen: `counts (replacement N)` stays, with its second copy of the table.

Cause (read): `ShadowViews::drop` in crates/gateway/src/session/shadow_view.rs gives up at its first failure to reach
the log.
"""

import time

from followkit import CONTROL
from rig import Cluster, background, must, send, sql, until, verdict

cluster = Cluster("--threads", "1", "--memory", "512MiB")
A = cluster.addr
must(
    A,
    "CREATE TABLE t (k int PRIMARY KEY, v int); CREATE MATERIALIZED VIEW counts AS SELECT v, count(*) FROM t GROUP BY v",
)
for first in range(0, 400_000, 100_000):
    assert send(A, "t", "k,v\n" + "".join(f"{k},{k % 10}\n" for k in range(first, first + 100_000)))[0] == 200
time.sleep(2)


def shadows():
    return [name for (name,) in must(A, "SELECT matviewname FROM pg_matviews")["rows"] if name != "counts"]


statuses = []
purging = background(lambda: statuses.append(sql(A, "PURGE FROM t WHERE k = 1", 40)[0]))
assert until(shadows, 5, 0.005)
time.sleep(0.1)
cluster.kill(*cluster.names("sequencer")[: 1 if CONTROL else 2])
purging.join()
time.sleep(12)
assert cluster.command("up").returncode == 0
until(lambda: not shadows(), 20)
verdict(shadows(), f"PURGE got {statuses}; 20 s after every node was back, the shadow views were {shadows()}")
