"""A sum of integers fails as out of range if a partial sum passes 2^63, though the whole does not (K24).

Steps: materialized views repeat each other's rows until there are over 2^32, and a query sums them.
Expected: the sum is 0.
"""

from rig import Serve, must, sql, verdict

A = Serve(workers=1).addr
must(A, "CREATE TABLE v0 AS SELECT 2147483647 AS v FROM generate_series(1, 990000)")
for n in range(3):
    must(A, f"CREATE MATERIALIZED VIEW v{n + 1} AS " + " UNION ALL ".join([f"TABLE v{n}"] * 17))
status, answer = sql(A, "SELECT sum(v)::text FROM (TABLE v3 UNION ALL SELECT -v FROM v3) q", 120)
assert status == 200 or "range" in str(answer), (status, answer)
verdict(status != 200 or answer["rows"] != [["0"]], f"a sum that is 0 gives {status} {answer}")
