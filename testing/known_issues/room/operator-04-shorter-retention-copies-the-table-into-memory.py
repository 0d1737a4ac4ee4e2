"""On a disk that is filling, a shorter retention or a PURGE copies the table into memory, whatever `--memory` says.

Promise P64 (docs/reference/contract.md, 7): "No request, row, view or passage of time takes a process beyond its
`--memory` by more than a tenth", and "What is too large is refused, slowed or suspended, with the reason". None of the
known gaps is this one.

Steps: `serve --memory 512MiB` holds a table of 1.3 GB, which has spilled to disk. The disk has 300 MiB free, and input
is still accepted. The operator does what the runbook says for the alert `DiskFilling`, and shortens the table's
retention. With PURGE=1 one customer's rows are purged instead. With CONTROL=1 the disk has room for a second copy of
the table. With HARD_LIMIT=1 the process is killed at 800 MiB, as a container's limit would do, and is started again up
to six times.

Expected: the statement is refused with the reason, or is carried out in a way that needs no second copy, as `PURGE
REBUILD` is.
Seen: the statement succeeds, and the process takes over three times its budget. What does not fit on the disk stays in
memory, so the overrun grows with the table. Under a hard limit the process is killed, and again some seconds after
every start (P65), since the statement's shadow view is still in the catalog and the copy begins anew.

Cause (read): `WorkerTables::rows_of_other_version` in crates/dataflow/src/worker/tables.rs feeds the table's next
revision all the rows of the present one, which is kept until the copy is done. Backpressure holds back only input, and
only views can be suspended. `Gateway::least_purge_method` and `shadows_of_revision` in crates/gateway/src/session do
not ask whether there is room for the copy.
"""

import atexit
import os
import shutil
import subprocess
import time

from rig import SCRATCH, Serve, iso, memory_mib, must, now_ms, say, send, sql, until, verdict, view

BUDGET_MIB, BATCHES, ROWS = 512, 130, 10_000
data = SCRATCH + "/disk"
os.makedirs(data)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", data], check=True)
atexit.register(subprocess.run, ["umount", "-l", data])
server = Serve(memory=f"{BUDGET_MIB}MiB", data=data)
A = server.addr
must(
    A,
    """CREATE TABLE labels (id int, customer int, label text, at timestamptz NOT NULL)
             WITH (append_only = true, event_time = 'at', retention = '10 hours');
           CREATE MATERIALIZED VIEW per_customer AS SELECT customer, count(*) FROM labels GROUP BY customer""",
)
hours = [iso(now_ms() - hour * 3_600_000) for hour in range(9)]
for batch in range(BATCHES):
    ids = range(batch * ROWS, (batch + 1) * ROWS)
    body = "id,customer,label,at\n" + "".join(
        f"{id},{id % 100},{str(id).ljust(1000, 'x')},{hours[id % 9]}\n" for id in ids
    )
    assert until(lambda: send(A, "labels", body, "loader", batch)[0] == 200, 60, 0.3)
time.sleep(15)

if not os.environ.get("CONTROL"):
    subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(data).used + (300 << 20)}", data], check=True)
say(
    "the disk has",
    shutil.disk_usage(data).free >> 20,
    "MiB free, and the process takes",
    memory_mib(server.process.pid),
    "MiB",
)
assert send(A, "labels", f"id,at\n0,{hours[0]}\n")[0] == 200

server.watchdog.peak_mib = 0
statement = (
    "PURGE FROM labels WHERE customer = 7"
    if os.environ.get("PURGE")
    else "ALTER TABLE labels SET (retention = '450 minutes')"
)
if os.environ.get("HARD_LIMIT"):
    server.watchdog.kill_at_mib = 800
status, _ = sql(A, statement, 60)
kills = 0
while os.environ.get("HARD_LIMIT") and kills < 6 and until(lambda: not server.running(), 15):
    kills += 1
    server.start()
view(A, "per_customer", 30)
time.sleep(3)
peak = server.watchdog.peak_mib
verdict(
    peak > 1.1 * BUDGET_MIB or not server.running(),
    f"{statement} got {status}, and the process took {peak} MiB under a budget of {BUDGET_MIB}, and was killed {kills} times",
)
