"""Once the stores' disks have been full, upserts to a table of constant size fill them for good.

Promises: P152, "On a nearly full disk rows are refused as `disk_full` ... and input resumes by itself when there is
room", and P67, "Compaction keeps pace, so memory and disk level off". It takes seven minutes.

Steps: each store has a disk of 400 MiB. A table has 10,000 keys and takes 95 MiB. A client replaces random rows at 5 MB
a second for 270 s, and sends again what is refused. The segments of that burst fill the disks. Then nothing is sent for
130 s. With CONTROL=1 the client sends a twentieth as much, so that the disks never fill.

Expected: input is slowed during the burst. Afterwards the log shrinks to little more than the table, and takes input
again.
Seen: at rest the stores hold about three times the table, nearly all in deferred changes, and never shrink. Compaction
fails with "the disk is full" every 100 s. What room is left goes to further changes, so input ends as `disk_full`,
though no row is added. The manual says that changes wait "for as long as the disk has no room", but it is the waiting
changes that take the room.

Cause (read): after a full disk, `Tables::postpone_rewrites` defers every change for ten snapshots, and admission gives
all freed room to new rows. The next attempt, `TableFiles::apply` or `pass_down` in
crates/log/src/compaction/table_files.rs, must get through all the deferred changes within one snapshot, beside the
files that they replace. It never does a part that would fit.
"""

import atexit
import glob
import os
import random
import shutil
import subprocess
import time

from rig import SCRATCH, Cluster, must, say, send, until, verdict

KEYS = 10_000
for number in range(3):
    disk = f"{SCRATCH}/cluster/store-{number}"
    os.makedirs(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
    atexit.register(subprocess.run, ["umount", "-l", disk])
cluster = Cluster("--memory", "1GiB", "--threads", "1")
A = cluster.addr
must(A, "CREATE TABLE documents (id int PRIMARY KEY, body bytea)")


def put(keys):
    return send(A, "documents", "id,body\n" + "".join(f"{key},\\x{os.urandom(10_000).hex()}\n" for key in keys))


def mib(kind):
    return sum(os.path.getsize(file) for file in glob.glob(f"{disk}/blobs/tables/*/*.{kind}")) >> 20


for first in range(0, KEYS, 100):
    assert until(lambda: put(range(first, first + 100))[0] == 200, 60)

end = time.time() + 270
while time.time() < end:
    put(random.sample(range(KEYS), 5 if os.environ.get("CONTROL") else 100))
    time.sleep(0.2)
time.sleep(130)
rows_mib, changes_mib = mib("parquet"), mib("changes")
say(
    f"at rest: {rows_mib} MiB of rows, {changes_mib} MiB of deferred changes, {shutil.disk_usage(disk).free >> 20} MiB free"
)
say(cluster.grep("cannot compact", 3))

taken, answer = 0, (200, "")
while taken < 25 and answer[0] == 200:
    answer = put(random.sample(range(KEYS), 100))
    taken += answer[0] == 200
    time.sleep(0.5)
assert must(A, "SELECT count(*) FROM documents")["rows"] == [[KEYS]]
verdict(
    changes_mib > 95,
    f"at rest a table of 95 MiB has {changes_mib} MiB of deferred changes; "
    f"{taken} of 25 further batches of 1 MB are taken, and the last gets {answer[0]} {answer[1] if answer[0] != 200 else ''}",
)
