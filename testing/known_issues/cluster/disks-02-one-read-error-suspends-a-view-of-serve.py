"""One passing read error suspends a large view of `serve` until an administrator resumes it.

Promises: P16, "A worker that ... finds a page damaged, carries on from the other replica or from the log", and P61, "A
fault fails a request only with 429, 503 or silence". The contract's table of the causes of a suspension has no disk
error.

Steps: `serve` has a view of 200,000 rows, which it keeps in scratch files. One read of a scratch file fails with EIO
while the view's rows change. The disk is sound from then on. If the read was of an operator's page, the server exits,
is started again, and is well, so the script tries again. With CONTROL=1 no read fails.

Expected: the view answers again, at the latest after a restart, as it does after an error in any other state.
Seen: the suspension is written to the log. Reads get 409 `view_suspended`, after a restart too, though that discards
the scratch files, and the checkpoint and the log are sound. The views that read this one are suspended with it.

Cause (read): `StoredBytes::read` in crates/dataflow/src/row_set/store.rs calls `containment::fail`, which blames the
view, where `Page` calls `escalate`. `SuspensionPolicy::review` suspends a failed view at once if there is no other
replica.
"""

import os
import time

from diskskit import PREAD, FaultyDisk
from rig import Serve, must, send, until, verdict, view

disk = FaultyDisk()
server = Serve(memory="256MiB", env=disk.env)
A = server.addr
must(
    A,
    """CREATE TABLE parcels (id int PRIMARY KEY, label int);
           CREATE MATERIALIZED VIEW labels AS SELECT id, repeat(md5(label::text), 6) AS label FROM parcels""",
)
labels = iter(range(10**9))


def change(first):
    body = "id,label\n" + "".join(f"{i},{next(labels)}\n" for i in range(first, first + 20_000))
    assert until(lambda: (server.running() or server.start()) and send(A, "parcels", body)[0] == 200, 60)


for first in range(0, 200_000, 20_000):
    change(first)
assert len(view(A, "labels", 60)[1]["rows"]) == 200_000

for _attempt in range(3):
    if not os.environ.get("CONTROL"):
        disk.fail(PREAD, server.dir, "(deleted)", times=1)
    for first in range(0, 200_000, 20_000):
        if not disk.hits():
            change(first)
    assert os.environ.get("CONTROL") or until(disk.hits, 80), "the server read no scratch file"
    disk.heal()
    time.sleep(3)
    if server.running():
        break
    assert server.start(), server.tail()

server.kill()
assert server.start(), server.tail()
well = until(lambda: view(A, "labels", 60)[0] == 200, 25, 1)
status, answer = view(A, "labels", 60)
verdict(
    not well or len(answer["rows"]) != 200_000,
    "the view answers" if well else f"after one failed read and a restart: {status} {answer}",
)
