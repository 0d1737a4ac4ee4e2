"""A worker that has become a spare keeps rows in its checkpoint files for good after `PURGE REBUILD`.

Promises (P247): "After `PURGE REBUILD` no worker meets the rows again, and all the workers' files are replaced."
(P249): "Purged rows leave ... the workers' old state two checkpoints later". W18 excepts the workers' files only after
`IN PLACE`.

Steps: a cluster of 13 nodes has two replicas of one worker each, and a spare. A table with a view holds a row with a
secret. One worker is killed, and the spare takes its place. The worker is started again, and so one of the three is a
spare again. `PURGE REBUILD` then takes the row out. With CONTROL=1 no worker is killed.

Expected: the secret leaves the folders of all three workers, as it does within about 10 s with CONTROL=1.
Seen: it leaves those of the two that work. The spare, which is running, still has it in checkpoints/*.data a minute
later, and two minutes later. Nothing will remove it until that worker is needed again. The same happens with no fault,
to the workers that `cluster resize --processes-per-replica 1` turns into spares.

Cause (read): `CheckpointFolder` in crates/cluster/src/checkpoint/folder.rs deletes old files only when its worker saves
a new checkpoint (`sweep`, `delete_all_but`). A worker that has given up its place saves none, and does not look at the
log.
"""

import os
import secrets
import subprocess

from rig import Cluster, must, say, send, until, verdict

cluster = Cluster("--nodes", "13", "--processes-per-replica", "1", "--threads", "1", "--memory", "256MiB")
secret = secrets.token_hex(40)


def holders():
    """The workers that have a piece of the secret in a file."""
    files = subprocess.run(
        ["grep", "-rlsF", secret[5:30], *cluster.names("worker")], cwd=cluster.dir, capture_output=True, text=True
    ).stdout.split()
    return sorted({file.split("/")[0] for file in files})


must(
    cluster.addr,
    "CREATE TABLE people (id int PRIMARY KEY, note text); CREATE MATERIALIZED VIEW v AS SELECT * FROM people",
)
assert send(cluster.addr, "people", f"id,note\n1,{secret}\n2,other\n")[0] == 200
until(lambda: len(holders()) >= 2, 30, 0.5)
assert len(holders()) >= 2, "the secret is in no checkpoint"
if not os.environ.get("CONTROL"):
    cluster.kill("worker-0")
    until(lambda: len(holders()) == 3, 20, 0.5)
    assert cluster.command("start", "worker-0", timeout=30).returncode == 0
say("before the purge:", holders())
must(cluster.addr, "PURGE REBUILD FROM people WHERE id = 1")
until(lambda: not holders(), 60, 1)
left = holders()
verdict(
    bool(left),
    f"a minute after the purge, the value is still in the files of {left}"
    if left
    else "the value has left every worker's files",
)
