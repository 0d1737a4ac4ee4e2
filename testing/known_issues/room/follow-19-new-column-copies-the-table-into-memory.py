"""On a disk that is filling, ADD COLUMN or a longer retention copies the table into memory, whatever `--memory` says.

Promises P64 and P65 (docs/reference/contract.md, 7): "No request, row, view or passage of time takes a process beyond
its `--memory` by more than a tenth", or ends it, or keeps it from starting.

Steps: `serve --memory 512MiB` holds a table of 1.3 GB, which has spilled to disk. The disk has 300 MiB free, and input
is still accepted. The table gains a column. With RETENTION=1 its retention is made longer instead. With CONTROL=1 the
disk has room for a second copy. With HARD_LIMIT=1 the process is killed at 800 MiB, as a container's limit would do,
and is started again up to six times.

Expected: the statement is refused with the reason, or stays within the budget.
Seen: it succeeds, and the process takes over 800 MiB, or about 1,700 MiB for the retention. Under the hard limit it is
killed again after every start.

Cause (read): as in operator-04. `WorkerTables::rows_of_other_version` in crates/dataflow/src/worker/tables.rs copies
all the rows, and nothing asks whether the copy has room, or can slow it.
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
statement = "ALTER TABLE labels " + (
    "SET (retention = '20 hours')" if os.environ.get("RETENTION") else "ADD COLUMN truck int"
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
