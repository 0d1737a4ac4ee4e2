"""A key of a join fails a view for a row that only a LIMIT excludes (K22).

Steps: van 2 has a note that is no number, and the view keeps only van 1. With CONTROL=1 a WHERE excludes van 2.
Expected: the view has van 1.
"""

from connectkit import CONTROL
from rig import Serve, must, sql, verdict

A = Serve().addr
must(A, "CREATE TABLE costs (van int, note text); INSERT INTO costs VALUES (1, '7'), (2, 'none')")
guard = "WHERE van = 1" if CONTROL else "ORDER BY van LIMIT 1"
must(A, "CREATE TABLE depots AS SELECT 7 AS depot")
query = f"SELECT van, depot FROM costs LEFT JOIN depots ON depot = note::int {guard}"
must(A, f"CREATE MATERIALIZED VIEW first AS {query}")
status, answer = sql(A, "TABLE first", 60)
assert answer["rows"] == [[1, 7]] if status == 200 else "invalid input" in str(answer), answer
verdict(status != 200, f"the view answers {status} {answer}")
