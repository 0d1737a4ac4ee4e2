"""A plain PURGE at a gateway that alone is cut off from the workers makes every worker compute every view again.

Promises P145 and B7 (docs/operations/runbook.md, "Purging rows"): a plain PURGE stops no view of another table. It is a
rebuild only if "no replica has been caught up for 5 s".

Steps: gateway-0 is cut off from the workers. Both replicas are well, and gateway-1 reads a view all along. One row of a
small table is purged at gateway-0. With CONTROL=1 the statement goes to gateway-1.

Expected: the purge is an ordinary one, or gets 503.
Seen: it succeeds with no notice, and each worker builds all views from the log's tables, as for PURGE REBUILD.

Cause (read): `least_purge_method` in crates/gateway/src/session/purge.rs takes this gateway's own failure to hear from
a replica, or any other error, for the death of all replicas.
"""

import time

from followkit import CONTROL, cut
from rig import Cluster, must, sql, verdict, view

cluster = Cluster("--isolate", "--threads", "1", "--memory", "512MiB")
near, far = cluster.gateways[:2]
must(
    far,
    """CREATE TABLE notes (id int); INSERT INTO notes VALUES (1), (2); CREATE TABLE scans AS SELECT generate_series(1, 1000) AS id;
             CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans""",
)


def builds():
    return len(cluster.grep("start again from the log.s tables", 99).splitlines())


cut(cluster, "gateway-0", cluster.names("worker"))
time.sleep(3)
before = builds()
assert view(far, "total")[0] == 200
status, answer = sql(far if CONTROL else near, "PURGE FROM notes WHERE id = 1")
time.sleep(8)
verdict(
    builds() > before, f"PURGE got {status}, and the workers started again from the log's tables: {builds() > before}"
)
