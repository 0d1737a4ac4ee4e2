"""A query with many patterns gets a view suspended, if one row of that view has patterns that are costly to compile.

Steps: a row gains three costly patterns, one at a time. A query uses 2,300 trivial patterns. Then the row's text changes.
Expected: the view carries on, as it does without the query. Seen: it is suspended, since one row takes too long.
"""
from rig import *

addr = Serve(workers=1).addr
must(addr, """CREATE TABLE t (id int PRIMARY KEY, note text, a text, b text, c text); INSERT INTO t VALUES (1, 'x', '', '', '');
    CREATE MATERIALIZED VIEW matched AS SELECT note ~ a AS a, note ~ b AS b, note ~ c AS c FROM t;
    CREATE TABLE sizes (n int); INSERT INTO sizes VALUES (2300)""")
for column in "abc":
    must(addr, f"UPDATE t SET {column} = '" + r"\W{0}" * 400 + column + "'")
    must(addr, "TABLE matched")
must(addr, "SELECT count(*) FROM sizes, generate_series(1, n) g WHERE 'x' ~ ('q' || g::text)")
must(addr, "UPDATE t SET note = 'y'")
status, answer = sql(addr, "TABLE matched")
verdict("one row takes too long" in str(answer), f"reading the view gave {status}: {answer}")
