"""A join on a key and on `&&`, `@>` or `= ANY` pairs all arrays whatever their keys, so a small view never gets an
answer.

Promises P153 and P34: a join on an array's elements does "not list every pair of rows", and "a change costs in
proportion to the rows that it affects". Also P30: a join of any kind can be kept as a view.

Steps: 20,000 parcels and 20,000 trucks are spread over 5,000 depots, so each depot has four of each and the equality
gives 80,000 pairs. Each row has 4 of 60 tags. The view counts, by depot, the pairs of one depot that share a tag:
`parcels p JOIN trucks t ON p.depot = t.depot AND p.tags && t.tags`. There is no fault. With CONTROL=1 the test is
written `(p.tags && t.tags) IS TRUE`, which hides it from the rewrite.

Expected: PostgreSQL's answer, at once. Release 0.2.0 and the control take under a second and a few MiB.
Seen: the engine stores over ten million rows within seconds, and the script stops there. Left alone, such a view had no
answer after a minute, with 27 million rows stored. One like it on a cluster of 512 MiB a node was suspended for its
state.

Cause: `ArraySearch::links` in crates/plan/src/rewrite/arrays.rs joins the distinct arrays of one side with those of the
other by their elements alone. It leaves out the join's keys, so it lists and stores a fourth of all 400 million pairs,
and `by_elements` then joins each truck with all its links before the depot is compared. `has_many_pairs` admits any
join in which neither side is unique on the key, however selective that key is. `x = ANY(array)` takes the same way if
the array is on the left of a LEFT JOIN or in the outer query of an EXISTS. (The cause was read, and EXPLAIN shows the
join without `depot`.)
"""

import os
import random
import time

from rig import Serve, call, must, say, send, verdict, view

server = Serve()
A = server.addr
rng = random.Random(1)
ROWS = int(os.environ.get("ROWS", 20_000))
DEPOTS = ROWS // 4
tables = {name: [(i, i % DEPOTS, rng.sample(range(60), 4)) for i in range(ROWS)] for name in ("parcels", "trucks")}
for name, rows in tables.items():
    must(A, f"CREATE TABLE {name} (id int PRIMARY KEY, depot int NOT NULL, tags int[] NOT NULL)")
    body = "id,depot,tags\n" + "".join(f'{i},{depot},"{{{",".join(map(str, tags))}}}"\n' for i, depot, tags in rows)
    assert send(A, name, body)[0] == 200
expected = sum(
    bool(set(tags) & set(tables["trucks"][other][2]))
    for _, depot, tags in tables["parcels"]
    for other in range(depot, ROWS, DEPOTS)
)

test = "(p.tags && t.tags) IS TRUE" if os.environ.get("CONTROL") else "p.tags && t.tags"
must(
    A,
    f"CREATE MATERIALIZED VIEW fits AS SELECT p.depot, count(*) FROM parcels p JOIN trucks t ON p.depot = t.depot AND {test} GROUP BY 1",
)
say("\n".join(row[0] for row in must(A, "EXPLAIN fits")["rows"]))


def stored_rows():
    metrics = str(call(A, "GET", "/metrics")[1]).splitlines()
    return sum(int(float(line.split()[-1])) for line in metrics if line.startswith("deltaflow_arrangement_rows"))


# The verdict rests on the rows that are stored, and not on the speed of the machine.
began, most, answer = time.time(), 0, (0, None)
while answer[0] not in (200, 409) and time.time() < began + 60 and most < 500 * ROWS:
    answer = view(A, "fits", 2)
    time.sleep(1)
    most = max(most, stored_rows())
seen = sum(row[1] for row in answer[1]["rows"]) if answer[0] == 200 else answer
verdict(
    seen != expected or most > 100 * ROWS,
    f"after {time.time() - began:.0f} s the engine stores {most:,} rows for tables of {2 * ROWS:,}; {expected} pairs are expected, and the view gives {seen}",
)
