"""If a large table's upserts and deletes come mixed, a restore or a rebuild from the log takes sixty times as long.

Promises: P16, "A worker that has lost its checkpoints ... carries on from the log", and P105, a backup restores.
Neither names a time, but the runbook relies on both to end an outage. docs/reference/writes.md says that `VERIFY` reads
"about two million" rows a second.

Steps: `serve` has 100 empty tables, and one with a key and 2 million rows. Clients send 300,000 batches of one row. At
random, each is an upsert or a delete, as from change capture. A backup is taken and restored. With CONTROL=1 the same
batches are sent, but all the upserts come before all the deletes.

Expected: the restored view answers about as soon as it does with CONTROL=1, which is within a second.
Seen: it takes over half a minute. That grows with the changes, of which up to two million are deferred for up to ten
minutes, and with the number of tables. A lost checkpoint, `PURGE REBUILD`, a reshard and an upgrade load the tables in
the same way.

Cause (read): compaction keeps deferred changes in their order, without netting them. `as_writes` in
crates/log/src/compaction/base.rs makes a batch of each run of upserts or of deletes, and `load_tables` in
crates/cluster/src/replica/opening.rs gives each batch a tick of its own, at which every table steps.
"""

import asyncio
import atexit
import os
import random
import subprocess
import time

from rig import BIN, SCRATCH, Serve, must, send, until, verdict, view

ROWS, CHANGES = 2_000_000, 300_000
server = Serve()
A = server.addr
must(
    A,
    "CREATE TABLE stock (id int PRIMARY KEY, units bigint); CREATE MATERIALIZED VIEW total AS SELECT count(*), sum(units) FROM stock;"
    + "".join(f"CREATE TABLE other_{i} (id int PRIMARY KEY);" for i in range(100)),
)
for first in range(0, ROWS, 100_000):
    assert until(
        lambda: send(A, "stock", "id,units\n" + "".join(f"{i},1\n" for i in range(first, first + 100_000)))[0] == 200,
        30,
    )


def backup(place):
    subprocess.run([BIN, "backup", f"{SCRATCH}/{place}", "--http", A], check=True, capture_output=True)


backup("compacted")

deletes = [random.random() < 0.5 for _ in range(CHANGES)]
if os.environ.get("CONTROL"):
    deletes.sort(reverse=True)


async def client():
    reader, writer = await asyncio.open_connection(*A.split(":"))
    while deletes:
        key = random.randrange(ROWS)
        query, body = ("?op=delete", f"id\n{key}\n") if deletes.pop() else ("", f"id,units\n{key},2\n")
        writer.write(
            f"POST /v1/tables/stock/rows{query} HTTP/1.1\r\nHost: {A}\r\nContent-Type: text/csv\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )
        head = await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(int(head.lower().split(b"content-length: ")[1].split(b"\r")[0]))


async def clients():
    await asyncio.gather(*[client() for _ in range(800)])


asyncio.run(clients())
backup("backup")
expected = view(A, "total")[1]["rows"]
server.kill()

began = time.time()
restored = subprocess.Popen(
    [
        BIN,
        "serve",
        "--data",
        f"{SCRATCH}/restored",
        "--restore",
        f"{SCRATCH}/backup",
        "--http",
        "127.0.0.1:9000",
        "--pg",
        "127.0.0.1:9001",
        "--workers",
        "2",
        "--memory",
        "1GiB",
    ],
    stderr=subprocess.DEVNULL,
)
atexit.register(restored.kill)
answered = until(lambda: view("127.0.0.1:9000", "total", 5)[0] == 200, int(os.environ.get("WAIT", 60)))
seconds = time.time() - began
assert not answered or view("127.0.0.1:9000", "total")[1]["rows"] == expected
verdict(seconds > 12, f"the restored view {'answered after' if answered else 'had not answered after'} {seconds:.1f} s")
