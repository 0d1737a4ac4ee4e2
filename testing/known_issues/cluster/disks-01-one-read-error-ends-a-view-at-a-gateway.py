"""One passing read error on a gateway's disk makes it answer 500 for a large view from then on.

Promises: P61, "A fault fails a request only with 429, 503 or silence", and P54, "the cluster resumes by itself".
docs/operations/cluster.md says that a gateway's disk holds "Nothing".

Steps: a cluster has a view of 200,000 rows, which a gateway keeps in scratch files. One single read of such a file
fails with EIO at gateway-0, while the view's rows change. The disk is sound from then on. With CONTROL=1 no read fails.

Expected: that read fails. The gateway then fetches the view again, as it does when its disk had no room, or it exits.
Seen: every later read of the view at that gateway gets 500 `damaged`, and the hint is to suspend and resume the view
for the whole cluster. Both replicas and the other gateway are sound. The gateway lives on with `/readyz` at 503, so a
service manager does not restart it.

Cause (read): `StoredBytes::read` in crates/dataflow/src/row_set/store.rs fails the work at hand, and `ViewFeed::fail`
in crates/cluster/src/feed/view.rs ends the view. `Feed::refetch_refused` fetches again only the views that
`had_no_room`.
"""

import os

from diskskit import PREAD, FaultyDisk
from rig import Cluster, call, must, say, send, until, verdict, view

disk = FaultyDisk()
cluster = Cluster("--memory", "256MiB", "--threads", "1", env=disk.env)
A, B = cluster.gateways
must(
    A,
    "CREATE TABLE parcels (id int PRIMARY KEY, label text); CREATE MATERIALIZED VIEW labels AS SELECT id, label FROM parcels",
)


def add(first, rows=20_000):
    body = "id,label\n" + "".join(f"{i},{os.urandom(100).hex()}\n" for i in range(first, first + rows))
    assert until(lambda: send(A, "parcels", body)[0] == 200, 60)


for first in range(0, 200_000, 20_000):
    add(first)
assert len(view(A, "labels", 60)[1]["rows"]) == 200_000

if not os.environ.get("CONTROL"):
    disk.fail(PREAD, cluster.dir + "/gateway-0/", times=1)
for first in range(0, 200_000, 20_000):
    add(first)
    if disk.hits():
        break
assert os.environ.get("CONTROL") or until(disk.hits, 80), "the gateway read nothing from its disk"
disk.heal()

seen = []


def is_well():
    if "gateway-0" in cluster.dead():
        cluster.command("start", "gateway-0")
    status, answer = view(A, "labels", 60)
    seen.append((status, answer["error"]["message"] if isinstance(answer, dict) and "error" in answer else ""))
    return status == 200 and len(answer["rows"]) == 200_000


well = until(is_well, 45, 2)
say("gateway-0:", seen[-1], "readyz", call(A, "GET", "/readyz")[0], "| gateway-1:", view(B, "labels", 60)[0])
verdict(
    not well,
    "the gateway serves the view" if well else f"45 s after one failed read, the gateway still answers {seen[-1]}",
)
