"""A key of a join fails a view for a row that only a LIMIT excludes, if its order can fail too (K22).

Steps: van 2 has a note that is no number, and the view keeps only van 1. With CONTROL=1 a WHERE excludes van 2.
Expected: the view has van 1.
"""

from connectkit import CONTROL
from rig import Serve, must, sql, verdict

A = Serve().addr
must(
    A,
    """CREATE TABLE vans (van int, stops int); CREATE TABLE costs (van int, note text); CREATE TABLE depots (depot int);
       INSERT INTO vans VALUES (1, 5), (2, 0); INSERT INTO costs VALUES (1, '7'), (2, 'none'); INSERT INTO depots VALUES (7)""",
)
count = "SELECT count(DISTINCT depot)::int FROM costs c JOIN depots ON depot = note::int WHERE c.van = v.van"
guard = "WHERE stops > 0" if CONTROL else "ORDER BY 10 / van DESC LIMIT 1"
must(A, f"CREATE MATERIALIZED VIEW busiest AS SELECT van, ({count}) AS depots FROM vans v {guard}")
status, answer = sql(A, "TABLE busiest", 60)
assert answer["rows"] == [[1, 1]] if status == 200 else "invalid input" in str(answer), answer
verdict(status != 200, f"the view answers {status} {answer}")
