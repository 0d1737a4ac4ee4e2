"""A key `extract(year FROM at)` is not found where it is cast to an integer or compared with one.

Promise: P29. Steps: `SELECT extract(year FROM at)::int ... GROUP BY extract(year FROM at)`. `HAVING extract(...) =
2027` fails too. With CONTROL=1 the cast is left out.
Expected: 2027. Seen: column "scans.at" must appear in the GROUP BY clause.
Cause, a guess: the cast or comparison is simplified before the keys are looked for.
"""

import os

from rig import Serve, must, sql, verdict

A = Serve().addr
must(A, "CREATE TABLE scans (at timestamptz); INSERT INTO scans VALUES ('2027-01-05')")
cast = "" if os.environ.get("CONTROL") else "::int"
status, answer = sql(A, f"SELECT extract(year FROM at){cast} FROM scans GROUP BY extract(year FROM at)")
verdict(status != 200, answer)
