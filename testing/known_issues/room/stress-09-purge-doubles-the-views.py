"""A PURGE doubles the views that read its table, though the limit on views leaves no room for that.

Promises P64 and P66 (docs/reference/contract.md, 7): "No request, row, view or passage of time takes a process beyond
its `--memory` by more than a tenth", and "What is too large is refused, slowed or suspended, with the reason".

Steps: `serve --memory 512MiB --workers 2` has 2,000 short views of a small table, which is within the limit of 2,048
and within the budget. One more view joins that table with one of 150,000 rows. One row of the small table is purged.
With CONTROL=1 it is purged in place.

Expected: the process stays within 563 MiB. The purge could go without shadow views, or be refused.
Seen: the process goes from 380 MiB to about 870 MiB. The shadow views of a purge are new in 0.3.0.

Cause (read): `Gateway::shadows_of_revision` in crates/gateway/src/session/shadow_view.rs makes a shadow view for every
view of the table, and `check_room_for_views` in crates/gateway/src/view_limit.rs does not count shadow views.
"""

import time

from rig import Serve, must, say, sql, until, verdict, view
from stresskit import CONTROL, load, peak

BUDGET_MIB, VIEWS = 512, 2000
server = Serve(memory=f"{BUDGET_MIB}MiB")
A = server.addr
must(
    A,
    """CREATE TABLE routes (id bigint PRIMARY KEY, hub int, delay bigint); CREATE TABLE scans (route bigint) WITH (append_only = true);
           CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM scans JOIN routes ON route = id""",
)
load(A, "routes", "i AS id, (i % 10)::int AS hub, i AS delay", 100)
load(A, "scans", "i AS route", 150_000)
for first in range(0, VIEWS, 200):
    must(
        A,
        ";".join(
            f"CREATE MATERIALIZED VIEW v{n} AS SELECT hub, count(*), max(delay + {n}) FROM routes WHERE id BETWEEN {n} AND {n + 5} GROUP BY hub"
            for n in range(first, first + 200)
        ),
    )
    assert until(lambda: view(A, f"v{first + 199}")[0] == 200, 60)
time.sleep(8)
before = peak(server)
say(f"the views take {before} MiB")
say(sql(A, f"PURGE {'IN PLACE' if CONTROL else ''} FROM routes WHERE id = 7", 90))
until(lambda: view(A, "v0")[0] == 200, 60)
time.sleep(5)
after = peak(server)
verdict(
    after > BUDGET_MIB * 1.1,
    f"under a budget of {BUDGET_MIB} MiB the process took {before} MiB before the purge, and {after} MiB during it",
)
