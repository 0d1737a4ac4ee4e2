"""Runs every kind of statement that copies or frees state on a disk that is short, under a hard limit on memory.

No process may die, a statement that only frees room must succeed, any other may only be refused for lack of room, and once
room is freed every answer must be right. SEED chooses the order, the state of the disk and the restarts. An argument i/n runs
every n-th statement of that order.
It needs root, for a small file system, and ends by printing OK or BUG.
"""

import atexit
import os
import random
import shutil
import subprocess
import sys

from rig import SCRATCH, Serve, call, iso, must, now_ms, say, send, sql, until, verdict

BUDGET_MIB = 256
# The contract lets a process pass its budget by a tenth.
KILLED_AT_MIB = BUDGET_MIB * 11 // 10
ROWS, LABEL_BYTES, BATCH = 100_000, 4000, 1000
DEADLINE_S = 200
# The MiB that are left. The reserve is 256 MiB, and spilling stops at half of it.
FILLING_MIB, FULL_MIB = 300, 100

disk = SCRATCH + "/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=6g", "tmpfs", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
server = Serve(memory=f"{BUDGET_MIB}MiB", data=disk + "/data")
server.watchdog.kill_at_mib = KILLED_AT_MIB
A = server.addr
hours_ago = [iso(now_ms() - hour * 3_600_000) for hour in range(9)]
ids = set()
last_answer = []


def leave(free_mib):
    with open(disk + "/ballast", "wb") as ballast:
        if free_mib is not None:
            os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - (free_mib << 20))


def resize(free_mib):
    size = 6 << 30 if free_mib is None else max(shutil.disk_usage(disk).used + (400 << 20), 2 << 30)
    leave(None)
    subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
    leave(free_mib)


def ballast_bytes():
    return os.path.getsize(disk + "/ballast")


def free_more(size):
    os.truncate(disk + "/ballast", max(0, ballast_bytes() - size))


def wait_for(what, condition):
    if not until(lambda: not server.running() or condition(), DEADLINE_S, 0.2) or not server.running():
        print(server.tail(15), last_answer, shutil.disk_usage(disk))
        verdict(True, f"waiting for {what}, running: {server.running()}, peak: {server.watchdog.peak_mib} MiB")


def is_right(query):
    status, answer = last_answer[:] = sql(A, query)
    return status == 200 and [int(value or 0) for value in answer["rows"][0]] == [len(ids), sum(ids)]


def check_view(unless=lambda: False):
    wait_for("the view", lambda: unless() or is_right("SELECT sum(n), sum(total) FROM per_customer"))


def check_health():
    wait_for("readiness", lambda: call(A, "GET", "/readyz")[0] == 200)
    check_view()
    wait_for("the table", lambda: is_right("SELECT count(*), sum(id) FROM labels"))


def add(new):
    rows = "".join(f"{id},{id % 100},{str(id).ljust(LABEL_BYTES, 'x')},{hours_ago[id % 9]}\n" for id in new)
    wait_for("input", lambda: send(A, "labels", "id,customer,label,at\n" + rows, "loader", new[0] // BATCH)[0] == 200)
    ids.update(new)


# Each statement that frees room, with the rows that it removes. The others have None.
STATEMENTS = [
    ("ALTER TABLE labels SET (retention = '450 minutes')", lambda id: id % 9 == 8),
    ("PURGE FROM labels WHERE customer = 7", lambda id: id % 100 == 7),
    ("PURGE IN PLACE FROM labels WHERE customer >= 80", lambda id: id % 100 >= 80),
    ("PURGE REBUILD FROM labels WHERE customer = 8", lambda id: id % 100 == 8),
    ("ALTER TABLE labels SET (retention = '20 hours')", None),
    ("ALTER TABLE labels ADD COLUMN truck int", None),
    ("ALTER TABLE labels ALTER COLUMN customer SET NOT NULL", None),
    ("CREATE INDEX extra_index ON labels (customer)", None),
    ("CREATE TABLE extra_table AS SELECT * FROM labels", None),
    ("CREATE MATERIALIZED VIEW extra_view AS SELECT count(DISTINCT label) FROM labels", None),
    ("CREATE OR REPLACE MATERIALIZED VIEW replaced AS SELECT count(DISTINCT label) FROM labels", None),
    ("SELECT count(last) FROM (SELECT lag(label) OVER (ORDER BY label) AS last FROM labels) x", None),
]
TIDY = """DROP INDEX IF EXISTS extra_index; DROP TABLE IF EXISTS extra_table;
    DROP MATERIALIZED VIEW IF EXISTS extra_view; DROP MATERIALIZED VIEW IF EXISTS replaced;
    CREATE MATERIALIZED VIEW replaced AS SELECT count(*) FROM labels"""

seed = int(os.environ.get("SEED", "1"))
part, parts = map(int, (sys.argv[1:] or ["0/1"])[0].split("/"))
random.Random(seed).shuffle(STATEMENTS)
chance = random.Random(seed * 100 + part)
must(
    A,
    """CREATE TABLE labels (id int PRIMARY KEY, customer int, label text, at timestamptz NOT NULL)
         WITH (event_time = 'at', retention = '10 hours');
       CREATE MATERIALIZED VIEW per_customer AS
         SELECT customer, count(*) AS n, sum(id) AS total FROM labels GROUP BY customer""".replace(
        " PRIMARY KEY", chance.choice([" PRIMARY KEY", ""])
    ),
)
for first in range(0, ROWS, BATCH):
    add(range(first, first + BATCH))

for statement, removes in STATEMENTS[part::parts]:
    must(A, TIDY, DEADLINE_S)
    check_health()
    before_mib = chance.choice([None, FILLING_MIB, FULL_MIB])
    restarts = chance.random() < 0.5
    resize(before_mib)
    logged = len(open(server.log).read())
    held_bytes = shutil.disk_usage(disk).used - ballast_bytes()
    status, answer = sql(A, statement, DEADLINE_S)
    say(f"{statement}, with {before_mib} MiB free, restarts={restarts}:", status, str(answer)[:250])
    if status != 200 and (removes or status == 0 or answer["error"]["code"] not in ("disk_full", "too_large", "view_suspended")):
        verdict(True, f"{statement} got {status} {answer}")
    ids -= set(filter(removes, ids)) if removes else set()
    taken_bytes = 0
    if before_mib is None:
        resize(FULL_MIB)
        # A rebuild deletes the table's files first, so a disk that fills meanwhile takes the room that they had.
        left_bytes = shutil.disk_usage(disk).total - ballast_bytes()
        taken_bytes = max(0, held_bytes + (FULL_MIB << 20) - left_bytes)
    if restarts:
        server.kill()
        server.start(0)
    if taken_bytes:
        # The rebuild may wait for that room, but for no more: the disk is then as short as if it had filled first.
        check_view(unless=lambda: "this replica waits" in open(server.log).read()[logged:])
        say("giving back", taken_bytes >> 20, "MiB")
        free_more(taken_bytes)
    check_view()
    say("peak:", server.watchdog.peak_mib, "MiB")
    resize(None)
    check_health()

must(A, TIDY, DEADLINE_S)
resize(FULL_MIB)
must(A, "TRUNCATE labels", DEADLINE_S)
# A table that is partly in memory may free less than the reserve lacks. This much more is still too little by itself.
free_more(100 << 20)
ids.clear()
hours_ago = [iso(now_ms())] * 9
add(range(ROWS, ROWS + BATCH))
check_health()
verdict(False, f"the process took at most {server.watchdog.peak_mib} MiB under a budget of {BUDGET_MIB}")
