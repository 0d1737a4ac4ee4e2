"""On a disk that is filling, one SELECT takes the process far beyond its budget before it is stopped.

Promise P64 (docs/reference/contract.md, 7): "No request, row, view or passage of time takes a process beyond its
`--memory` by more than a tenth". docs/operations/security.md says of a query: "Anyone's is stopped if it would exhaust
a node".

Steps: `serve --memory 512MiB` has a table of 500 MB. Its disk has 200 MiB free. A window function is run over the
table, up to three times. With CONTROL=1 the disk has over 2 GiB free, and the query is run once.

Expected: the query is stopped before the process passes 563 MiB.
Seen: it is stopped with `too_large`, but the process has taken about 700 MiB by then.

Cause (read in part): pages that cannot spill stay in memory, and nothing slows the query that makes them. Only the
periodic check in crates/cluster/src/replica/suspension.rs stops it, by which time it has made hundreds of megabytes
more.
"""

import atexit
import os
import shutil
import subprocess
import time

from rig import SCRATCH, Serve, must, say, send, sql, verdict
from stresskit import CONTROL, load, peak

BUDGET_MIB, ROWS = 512, 2_000_000
disk = SCRATCH + "/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", disk], check=True)
server = Serve(memory=f"{BUDGET_MIB}MiB", data=disk + "/data")
A = server.addr
atexit.register(lambda: (server.kill(), subprocess.run(["umount", "-l", disk])))
must(A, "CREATE TABLE parcels (id bigint PRIMARY KEY, label text)")
load(A, "parcels", "i AS id, repeat(md5(i::text), 8) AS label", ROWS)
time.sleep(12)
if not CONTROL:
    subprocess.run(["mount", "-o", f"remount,size={(shutil.disk_usage(disk).used >> 20) + 200}m", disk], check=True)
say(f"peak {peak(server)} MiB; a further row gets status", send(A, "parcels", "id,label\n0,a\n")[0])

most = 0
for _ in range(1 if CONTROL else 3):
    answer = sql(
        A, "SELECT count(*) FROM (SELECT lag(label) OVER (ORDER BY label) AS last FROM parcels) x WHERE last > '8'", 60
    )
    time.sleep(3)
    most = max(most, peak(server))
    say(f"peak {most} MiB:", answer)
    if most > BUDGET_MIB * 1.1:
        break
verdict(
    most > BUDGET_MIB * 1.1 or not server.running(), f"under a budget of {BUDGET_MIB} MiB the process took {most} MiB"
)
