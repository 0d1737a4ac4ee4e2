"""One ordinary batch that fills a wide table's empty columns takes the process far beyond its budget.

Promise P64 (docs/reference/contract.md, 7): "No request, row, view or passage of time takes a process beyond its
`--memory` by more than a tenth". None of the known gaps is this one: the budget is 512 MiB, and the batch that does it
has no empty field.

Steps: `serve --memory 512MiB --workers 4` has a table with a primary key and 200 columns of measurements. 320,000 keys
are registered first, with no measurements. Then measurements arrive for keys in no order, in batches of at most 13 MB.
There is no view and no fault. With CONTROL=1 the same batches are for new keys.

Expected: the process stays within 563 MiB, as it does in 0.2.0.
Seen: when a sixteenth of the keys have their measurements, the process jumps from under 250 MiB to about 700 MiB. Under
a hard limit it is killed.

Cause (read): `SlotArray::set` in crates/state/src/table/slots.rs packs a block of 4,096 slots again when its 256th row
is loose. All its slots then get the width of the widest, so the block grows sixteenfold at once. Updates in no order
bring all blocks to that point together. `KeyTable::write` in crates/state/src/table/mod.rs calls `review_size` only
after the whole write, and the table then stays in memory while it is copied into runs.
"""

import time

from rig import Serve, must, say, sql, until, verdict
from stresskit import CONTROL, load, peak

BUDGET_MIB, COLUMNS, KEYS = 512, 200, 320_000
server = Serve(memory=f"{BUDGET_MIB}MiB", workers=4)
A = server.addr
must(
    A,
    "CREATE TABLE features (id bigint PRIMARY KEY, "
    + ", ".join(f"c{n} double precision" for n in range(COLUMNS))
    + ")",
)
load(A, "features", "i AS id", KEYS, 4000)
assert must(A, "SELECT count(*) FROM features")["rows"] == [[KEYS]]
say("the keys are registered; peak", peak(server), "MiB")

key = f"{KEYS} + i" if CONTROL else f"i * 102947 % {KEYS}"
measurements = f"{key} AS id, " + ", ".join(f"(random() - 0.5) * 100 AS c{n}" for n in range(COLUMNS))
most, sent = 0, 0
for rows in [4000, 4000, 4000, 3000, 2000, 8000]:
    load(A, "features", measurements, rows, rows, sent)
    sent += rows
    assert until(lambda: sql(A, "SELECT c0 FROM features WHERE id = 1")[0] == 200, 90)
    time.sleep(2)
    now = peak(server)
    most = max(most, now)
    say(f"{sent} keys have measurements; peak {now} MiB")
verdict(
    most > BUDGET_MIB * 1.1 or not server.running(), f"under a budget of {BUDGET_MIB} MiB the process took {most} MiB"
)
