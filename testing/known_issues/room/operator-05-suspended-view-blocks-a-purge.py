"""A suspended view of another table gets a PURGE or a shorter retention refused, once the table has 100,000 rows.

Promise P98 (docs/reference/contract.md): "PURGE FROM t WHERE condition removes, from any table, the rows for which a
condition on the row alone is true." The runbook adds that "suspended views stay suspended". And P99: "A shorter
retention expires rows at its stamp."

Steps: the view `busy` joins the table `scans` with the view `open_hubs`, which is of another table. `open_hubs` is
suspended, as the engine also does by itself, and `busy` with it. Then `scans` is purged, and given a retention. With
CONTROL=1 `scans` is small.

Expected: both statements succeed, as they do on a small table and in 0.2.0, and both views stay suspended.
Seen: both get 409, `cannot create "busy (replacement 4)": it reads "open_hubs", which is suspended`. The rows stay.
`PURGE REBUILD` works, but stops every view, and the retention has no such form.

Cause (read): `Gateway::shadows_of_revision` in crates/gateway/src/session/shadow_view.rs makes a shadow view of every
view that is renewed, also of a suspended one. `Catalog::create` refuses a view that reads a suspended view, and
`backfill_shadow_views` in commit.rs passes that error on. It forgives `ViewSuspended` only while it waits for the
shadow views.
"""

import os
import time

from rig import Serve, must, sql, verdict

A = Serve().addr
must(
    A,
    """CREATE TABLE scans (id int, hub int, at timestamptz NOT NULL) WITH (append_only = true, event_time = 'at');
           CREATE TABLE hubs (hub int PRIMARY KEY, is_open boolean);
           CREATE MATERIALIZED VIEW open_hubs AS SELECT hub FROM hubs WHERE is_open;
           CREATE MATERIALIZED VIEW busy AS SELECT hub, count(*) FROM scans JOIN open_hubs USING (hub) GROUP BY hub""",
)
rows = 1500 if os.environ.get("CONTROL") else 150_000
must(
    A, f"INSERT INTO scans SELECT id, id % 3, now() - id % 2 * interval '2 hours' FROM generate_series(1, {rows}) AS id"
)
must(A, "ALTER MATERIALIZED VIEW open_hubs SUSPEND")
time.sleep(3)

answers = [
    sql(A, text, 60) for text in ("PURGE FROM scans WHERE hub = 0", "ALTER TABLE scans SET (retention = '1 hour')")
]
left = must(A, "SELECT count(*) FROM scans")["rows"][0][0]
verdict(
    left != rows // 3,
    f"{left} rows are left, and {rows // 3} should be. The answers: {[answer.get('error', status) for status, answer in answers]}",
)
