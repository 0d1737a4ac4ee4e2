"""One row with a long array stalls a join on `= ANY` for the square of the array's length.

Promises P34 (docs/reference/sql.md, What a query costs): "A change costs in proportion to the rows that it affects",
and P153, by which a join on an array's elements does "not list every pair of rows or revisit every row". It is new in
0.3.0.

Steps: a view counts the scans of each manifest, whose parcels are an array. There are 100 scans. One manifest of 50,000
parcels arrives, which is under half of the default `max_row_size`. With CONTROL=1 the same parcels arrive as 500
manifests.

Expected: the view has the answer at once. 0.2.0 takes 0.05 s.
Seen: the view stands still for about 12 s. 10,000 parcels take 0.4 s and 20,000 take 1.8 s, so a row of 1 MiB takes
about a minute.

Cause (read): `distinct_elements` in crates/plan/src/rewrite/arrays.rs repeats the row for each subscript, and keeps a
subscript if `array_position` finds its element there first. Each of those steps reads the whole array.
"""

import time

from rig import Serve, must, until, verdict, view
from stresskit import CONTROL, load

PARCELS = 50_000
server = Serve()
A = server.addr
must(
    A,
    """CREATE TABLE manifests (id int PRIMARY KEY, parcels bigint[]); CREATE TABLE scans (parcel bigint PRIMARY KEY);
           CREATE MATERIALIZED VIEW scanned AS SELECT id, count(*) FROM scans JOIN manifests ON parcel = ANY (parcels) GROUP BY id""",
)
load(A, "scans", "i * 100 AS parcel", 100)
each = 100 if CONTROL else PARCELS
load(A, "manifests", f"i::int AS id, range(i * {each}, (i + 1) * {each}) AS parcels", PARCELS // each)
began = time.time()
is_answered = until(lambda: view(A, "scanned", 100)[0] == 200, 100)
took = time.time() - began
if is_answered:
    assert sum(count for _, count in view(A, "scanned")[1]["rows"]) == 100
verdict(took > 3, f"the view took {took:.1f} s to follow {PARCELS // each} manifests of {each} parcels")
