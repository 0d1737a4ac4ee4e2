"""A PURGE of a large table never takes effect while a small table that its view joins is reloaded now and then.

Promise P98 (docs/reference/contract.md): "PURGE FROM t WHERE condition removes, from any table, the rows for which a
condition on the row alone is true." The runbook says of a large table that "The purge takes effect when they have
caught up".

Steps: a view joins three million scans with ten hubs. The script times one purge of the scans. Then a job reloads the
hubs with `TRUNCATE` and `INSERT`, at intervals of half that time, and the scans are purged again. The journal's purge
of 5 million scans took 21 s, so on a table of 100 million a reload every few minutes would do. With CONTROL=1 the job
uses `DELETE`.

Expected: the purge takes effect, if need be by committing without shadow views, or fails and says why.
Seen: it neither returns nor fails for as long as the job runs, here for over ten times as long as it should take. The
rows stay, and the workers copy the table again and again. It returns once the job is stopped. A shorter retention takes
the same path.

Cause (read): whatever renews a view, such as a `TRUNCATE`, a purge or a source's snapshot of any table that it reads,
drops its shadow view (`Catalog::renew_views`), and the table's copy with it. `backfill_shadow_views` in
crates/gateway/src/session/commit.rs then begins again, with no limit on the attempts. The small table's own statements
build no shadow views, so they always win.
"""

import os
import time

from rig import Serve, background, must, say, send, sql, until, verdict, view

A = Serve().addr
must(
    A,
    """CREATE TABLE scans (id int, hub int) WITH (append_only = true); CREATE TABLE hubs (hub int PRIMARY KEY, region int);
           CREATE MATERIALIZED VIEW busy AS SELECT region, sum(parcels)
             FROM (SELECT hub, count(DISTINCT id) AS parcels FROM scans GROUP BY hub) AS counts JOIN hubs USING (hub) GROUP BY region""",
)
for batch in range(30):
    body = "id,hub\n" + "".join(f"{id},{id % 10}\n" for id in range(batch * 100_000, (batch + 1) * 100_000))
    assert until(lambda: send(A, "scans", body, "loader", batch)[0] == 200, 60, 0.3)
assert until(lambda: view(A, "busy")[0] == 200, 60)
time.sleep(2)
began = time.time()
must(A, "PURGE FROM scans WHERE id = 1")
usual = time.time() - began
say(f"a purge takes {usual:.1f} s")

is_done, reloads = False, 0


def reload():
    global reloads
    while not is_done:
        empty = "DELETE FROM hubs" if os.environ.get("CONTROL") else "TRUNCATE hubs"
        reloads += sql(A, empty + "; INSERT INTO hubs SELECT hub, hub % 2 FROM generate_series(0, 9) AS hub")[0] == 200
        time.sleep(usual / 2)


background(reload)

answers = []
background(lambda: answers.append(sql(A, "PURGE FROM scans WHERE id = 2", 300)))
limit = min(max(30, 12 * usual), 80)
has_returned = until(lambda: answers, limit)
is_done = True
say("with the job stopped, the purge gives", until(lambda: answers, 60) and answers[0][0])
verdict(
    not has_returned,
    f"a purge takes {usual:.1f} s, and beside {reloads} reloads it {'returned' if has_returned else f'had not returned after {limit:.0f} s'}",
)
