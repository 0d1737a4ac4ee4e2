"""`PURGE IN PLACE` on a disk that is filling ends the server, and it dies again at every start.

Promises P65 (docs/reference/contract.md, 7): "No request, row, view or passage of time ... ends it, or keeps it from
starting", and P232: "Reads, expiry, `DROP`, `SUSPEND` and `PURGE` go on meanwhile". P246 says that `PURGE IN PLACE`
copies nothing. It is new in 0.3.0.

Steps: `serve --memory 512MiB` has a table of 400 MB with a primary key. Its disk has 200 MiB free, and input is still
accepted. To gain room, the operator purges nine rows in ten, in place. There is no view and no fault. With CONTROL=1
the disk has over 1 GiB free.

Expected: the rows go, or the statement is refused with the reason.
Seen: the statement succeeds, and a second later the process exits: `table "parcels" has failed: the changes that it has
yet to work through fit neither in memory nor on disk`. Each start replays the purge and ends the same way. In a cluster
whose workers have as little room, both replicas fail once a second, and every read gets 503. `PURGE REBUILD` under
`--workers 0` ends the loop.

Cause (read): `retract` in crates/dataflow/src/worker/purges.rs sends every purged row, whole, as one time's input of
the table, which queues it all. That queue spills, and so is a second copy of the rows. Once it cannot,
`work_and_advance` in crates/dataflow/src/wiring/harness.rs fails the operator, which for a table is fatal.
`Gateway::least_purge_method` does not ask for room.
"""

import atexit
import os
import shutil
import subprocess
import time

from rig import SCRATCH, Serve, must, say, send, sql, until, verdict
from stresskit import CONTROL, load

ROWS = 1_500_000
disk = SCRATCH + "/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", disk], check=True)


def free_mib():
    return shutil.disk_usage(disk).free >> 20


server = Serve(memory="512MiB", data=disk + "/data")
A = server.addr
atexit.register(lambda: (server.kill(), subprocess.run(["umount", "-l", disk])))
must(A, "CREATE TABLE parcels (id bigint PRIMARY KEY, label text)")
load(A, "parcels", "i AS id, repeat(md5(i::text), 8) AS label", ROWS)
time.sleep(12)
if not CONTROL:
    subprocess.run(["mount", "-o", f"remount,size={(shutil.disk_usage(disk).used >> 20) + 200}m", disk], check=True)
say(f"{free_mib()} MiB are free, and a further row gets status", send(A, "parcels", "id,label\n0,a\n")[0])

status, answer = sql(A, "PURGE IN PLACE FROM parcels WHERE id % 10 <> 0", 60)
say("the purge:", status, answer)
has_died = until(lambda: not server.running(), 15)
failed_starts = 0
if has_died:
    last_words = server.tail(1)
    say(last_words)
    for _ in range(3):
        server.start(20)
        if not until(lambda: not server.running(), 8):
            break
        failed_starts += 1
        say("it died again:", server.tail(1))
else:
    say("rows left:", sql(A, "SELECT count(*) FROM parcels"))
verdict(
    has_died,
    f"the server died, and so did {failed_starts} of 3 further starts: {last_words}"
    if has_died
    else f"the purge got {status}, and the server lives",
)
