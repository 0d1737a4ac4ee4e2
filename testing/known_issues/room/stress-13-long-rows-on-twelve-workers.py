"""With the default number of workers, copying a table of very long rows takes the process far beyond its budget.

Promise P64 (docs/reference/contract.md, 7): "No request, row, view or passage of time takes a process beyond its
`--memory` by more than a tenth". A row may have up to 16 MB.

Steps: `serve --memory 512MiB --workers 12`, which is the default on a machine with enough cores, has 48 documents of 15
MB in a table with an index. One is purged, up to three times. The disk has room. With CONTROL=1 there are two workers.

Expected: the process stays within 563 MiB.
Seen: it takes about 660 MiB or more while the table and its index are copied.

Cause (inferred): a piece is at least one row, and all workers copy their pieces at once. The room that
crates/state/src/memory/share.rs leaves for a burst is a constant that was measured "on three workers".
"""

import time

from rig import Serve, must, say, sql, until, verdict
from stresskit import CONTROL, load, peak

BUDGET_MIB = 512
server = Serve(memory=f"{BUDGET_MIB}MiB", workers=2 if CONTROL else 12)
A = server.addr
must(
    A,
    "CREATE TABLE documents (id bigint PRIMARY KEY, hub int, body text) WITH (max_row_size = '16MB'); CREATE INDEX ON documents (hub)",
)
load(A, "documents", "i AS id, i::int AS hub, repeat(md5(i::text), 480000) AS body", 48, 1)
time.sleep(8)
say(f"loaded; peak {peak(server)} MiB")
most = 0
for id in range(3):
    must(A, f"PURGE FROM documents WHERE id = {id}")
    assert until(lambda: sql(A, "SELECT id FROM documents WHERE hub = 7")[1].get("rows") == [[7]], 60)
    time.sleep(3)
    most = max(most, peak(server))
    say(f"peak {most} MiB")
    if most > BUDGET_MIB * 1.1:
        break
verdict(
    most > BUDGET_MIB * 1.1 or not server.running(), f"under a budget of {BUDGET_MIB} MiB the process took {most} MiB"
)
