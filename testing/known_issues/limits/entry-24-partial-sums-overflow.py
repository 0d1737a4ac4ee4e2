"""A sum of integers fails as out of range if a partial sum passes 2^63, though the whole does not (K24).

Steps: a materialized view has over 2^32 rows, and another query sums them.
Expected: the sum is 0.
"""

from rig import Serve, must, sql, verdict

A = Serve().addr
must(
    A,
    """CREATE TABLE a (id int PRIMARY KEY, v int); CREATE TABLE m (k int); INSERT INTO m SELECT 1 FROM generate_series(1, 60000);
       INSERT INTO a SELECT i, CASE WHEN i <= 4 THEN 2000000000 ELSE -2000000000 END FROM generate_series(1, 8) i""",
)
must(A, "CREATE MATERIALIZED VIEW copies AS SELECT v FROM a, m x, m y")
status, answer = sql(A, "SELECT sum(v)::text FROM copies", 120)
assert status == 200 or "range" in str(answer), (status, answer)
verdict(status != 200 or answer["rows"] != [["0"]], f"a sum that is 0 gives {status} {answer}")
