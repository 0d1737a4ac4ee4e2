"""A PURGE that has no room to rewrite its table stops compaction for good. The disks fill, and no DROP frees them.

Promises: P67 "Compaction keeps pace, so that history does not grow without bound in memory or on disk", and P66 "What
is too large is refused, slowed or suspended with the reason, and everything else carries on". docs/internals/log.md
says of a full disk that "Reads, ticks, DROP and expiry continue, and input resumes when there is room", and that
snapshots then defer every rewrite "so that the files of dropped tables and expired rows can be deleted".

Steps: three stores have 200 MiB each, and take input freely. One customer's rows are purged from a table that is larger
than their free space. Those rows are in each of its files. A stream with a retention of 5 s goes on. Once that is
refused as `disk_full`, the operator drops the large table, and waits for 110 s. With CONTROL=1 there is no PURGE, and
the stream alone fills the disks. The script takes nearly three minutes, since the log keeps files for 70 s.

Expected: the purge is refused, or is carried out a few files at a time. At the latest, the DROP frees the disks in
about 90 s.
Seen: no snapshot is ever published again. So nothing expires from disk, no segment is deleted, and a backup waits for
ever. Input is refused, and stays so after the DROP, although the cluster then holds no row at all. Only larger disks
end this.

Cause (read): `CompactionTask::build_on` in crates/log/src/compaction/mod.rs calls `Tables::purge` (tables.rs) at the
purge's tick. That rewrites all the table's files within one snapshot, so both versions must fit. It ignores
`postpone_rewrites`, and unlike `Tables::add` it does not pass over a table that has been dropped since. Every attempt
starts from the last snapshot and meets it again.
"""

import atexit
import base64
import os
import random
import shutil
import subprocess
import time

from rig import BIN, SCRATCH, STARTED, Cluster, iso, must, now_ms, say, send, sql, until, verdict

CONTROL = bool(os.environ.get("CONTROL"))
stores = [f"{SCRATCH}/cluster/store-{number}" for number in range(3)]
for store in stores:
    os.makedirs(store)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "tmpfs", store], check=True)
    atexit.register(subprocess.run, ["umount", "-l", store])
cluster = Cluster("--nodes", "12", "--threads", "1", "--memory", "512MiB")
A = cluster.addr


def used():
    return [shutil.disk_usage(store).used >> 20 for store in stores]


def noise():
    return base64.b64encode(random.randbytes(750)).decode()


must(
    A,
    """CREATE TABLE labels (customer int, label text) WITH (append_only = true);
           CREATE TABLE pings (at timestamptz NOT NULL, note text) WITH (append_only = true, event_time = 'at', retention = '5 seconds')""",
)


def ping(rows):
    status, answer = send(A, "pings", "at,note\n" + "".join(f"{iso(now_ms())},{noise()}\n" for _ in range(rows)))
    return "accepted" if status == 200 else answer["error"]["code"] if status else "no answer"


def backs_up(limit):
    try:
        return (
            subprocess.run(
                [BIN, "backup", SCRATCH + "/backup", "--http", A], capture_output=True, timeout=limit
            ).returncode
            == 0
        )
    except subprocess.TimeoutExpired:
        return False


for batch in range(16):
    body = "customer,label\n" + "".join(f"{row % 100},{noise()}\n" for row in range(5000))
    assert until(lambda: send(A, "labels", body, "loader", batch)[0] == 200, 60, 0.5)
assert backs_up(60) and ping(1) == "accepted"
say("loaded, and the stores use these MiB:", used())

if not CONTROL:
    status, answer = sql(A, "PURGE FROM labels WHERE customer = 7", 60)
    if status != 200:
        verdict(False, f"the purge was refused: {answer}")
accepted_at = time.time()
while time.time() < accepted_at + 5 and time.time() < STARTED + 70:
    if ping(300) == "accepted":
        accepted_at = time.time()
    time.sleep(0.02)
say("a batch is now", ping(300), "and the stores use", used())

must(A, "DROP TABLE labels")
has_room = until(lambda: max(used()) < 100 and ping(300) == "accepted", 110, 1)
print(cluster.grep("cannot compact", 1))
verdict(
    not has_room,
    f"after the DROP the tables hold {must(A, 'SELECT count(*) FROM pings')['rows'][0][0]} rows, the stores use {used()} "
    f"of 200 MiB, a batch is {ping(300)}, and a backup {'ends' if backs_up(15) else 'does not end'}",
)
