"""`CREATE INDEX` on a disk that is filling keeps the index in memory, whatever `--memory` says, and again after a
restart.

Promises P64 and P66 (docs/reference/contract.md, 7): "No request, row, view or passage of time takes a process beyond
its `--memory` by more than a tenth", and "What is too large is refused, slowed or suspended, with the reason".

Steps: `serve --memory 512MiB` has a table of 800 MB. Its disk has 200 MiB free. An administrator creates an index on
one column, and later restarts the server. With CONTROL=1 the disk has over 2 GiB free.

Expected: the index is refused or given up, as a view of the same rows is suspended.
Seen: the statement succeeds, and the process takes over twice its budget. The overrun grows with the table. Each start
builds the index again, so under a hard limit the server would not stay up.

Cause (read): the backfill of an index goes on when its pages can no longer spill.
crates/cluster/src/replica/suspension.rs can suspend only views, and nothing asks before the commit whether there is
room for another copy of the table.
"""

import atexit
import os
import shutil
import subprocess
import time

from rig import SCRATCH, Serve, must, say, send, sql, verdict
from stresskit import CONTROL, load, peak

BUDGET_MIB, ROWS = 512, 3_000_000
disk = SCRATCH + "/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=5g", "tmpfs", disk], check=True)
server = Serve(memory=f"{BUDGET_MIB}MiB", data=disk + "/data")
A = server.addr
atexit.register(lambda: (server.kill(), subprocess.run(["umount", "-l", disk])))
must(A, "CREATE TABLE parcels (id bigint PRIMARY KEY, hub int, label text)")
load(A, "parcels", "i AS id, (i % 1000)::int AS hub, repeat(md5(i::text), 8) AS label", ROWS)
time.sleep(12)
if not CONTROL:
    subprocess.run(["mount", "-o", f"remount,size={(shutil.disk_usage(disk).used >> 20) + 200}m", disk], check=True)
say(f"peak {peak(server)} MiB; a further row gets status", send(A, "parcels", "id,hub,label\n0,0,a\n")[0])

say("the index:", sql(A, "CREATE INDEX ON parcels (hub)", 60))
time.sleep(20)
first = peak(server)
say(f"peak {first} MiB; a further row gets status", send(A, "parcels", "id,hub,label\n0,0,a\n")[0])
has_died = not server.running()
server.kill()
peak(server)
server.start(20)
time.sleep(15)
again = peak(server)
verdict(
    has_died or not server.running() or max(first, again) > BUDGET_MIB * 1.1,
    f"under a budget of {BUDGET_MIB} MiB the process took {first} MiB, and {again} MiB after a restart",
)
