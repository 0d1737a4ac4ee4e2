"""Two views that 0.2.0 runs are refused as too complex, so the upgrade suspends them.

Promises P30 and P114 (docs/reference/contract.md): no view is refused for its joins or its comparisons with `now()`.

Steps: under 0.2.0, one view has twelve left joins on `= ANY` of an array, and one has twelve branches on an age in
minutes. The engine is upgraded. With CONTROL=1 each has two.

Expected: both answer.
Seen: both are suspended, and creating them again gets `too_complex`.

Cause: not traced. The second looks like planner-03.
"""

import os

import rig
from followkit import CONTROL
from rig import BIN, Serve, must, verdict, view

rig.BIN = os.environ["DELTAFLOW_0_2"]
server = Serve()
A = server.addr
numbers = range(2 if CONTROL else 12, 0, -1)
views = {
    "tagged": f"SELECT f.id, {', '.join(f'd{n}.name AS name{n}' for n in numbers)} FROM f "
    + " ".join(f"LEFT JOIN d d{n} ON d{n}.k = ANY(f.tags)" for n in numbers),
    "graded": "SELECT id, CASE "
    + " ".join(f"WHEN floor(extract(epoch FROM now() - at) / 60) > step * {n} THEN {n}" for n in numbers)
    + " END FROM f",
}
must(A, "CREATE TABLE f (id int, tags int[], at timestamptz, step int); CREATE TABLE d (k int, name text)")
for name, query in views.items():
    must(A, f"CREATE MATERIALIZED VIEW {name} AS {query}")
server.kill()
server.command[0] = BIN
assert server.start(), server.tail()
failing = {
    name: answer["error"]["message"] for name in views for status, answer in [view(A, name, 30)] if status != 200
}
verdict(failing, f"views that fail after the upgrade: {failing}")
