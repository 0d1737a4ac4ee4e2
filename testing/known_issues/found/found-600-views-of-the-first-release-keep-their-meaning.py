"""A view that 0.1.0 created keeps the meaning that that release gave to its query, even where the binder has been fixed.

Promise 2 says that a view equals its SQL run from scratch.
Steps: 0.1.0 creates views of queries that it misread, and this release opens its folder.
Expected: each view has the rows of its query. Seen: each has the rows that it had, until it is replaced.

PREVIOUS_DELTAFLOW must name a build of 0.1.0. Without one, this script reaches no verdict.
"""
import rig
from rig import *

assert os.environ.get("PREVIOUS_DELTAFLOW"), "set PREVIOUS_DELTAFLOW to a build of 0.1.0"
QUERIES = {
    "constant_key": "SELECT 0 AS level, count(*) FROM t GROUP BY ROLLUP (1) HAVING count(*) > 0",
    "not_in": "SELECT count(*) FROM t GROUP BY ROLLUP (coalesce(c, '?')) HAVING coalesce(c, '?') NOT IN (SELECT 'z')",
    "any_real": "SELECT c FROM t WHERE f = ANY ('{0.1,0.2}'::numeric[])",
    "any_char": "SELECT c FROM t WHERE c = ANY (ARRAY['a ', 'z'])",
    "char_constant": "SELECT char 'abc' AS x FROM t",
    "cast_in_union": "SELECT 'a '::text AS x UNION SELECT c FROM t",
    "precedence": "SELECT 'ab' ~ 'a' || 'b' AS x FROM t",
    "series": "SELECT x::text FROM generate_series(1, 2, 0.5) x",
}
rig.BIN = os.environ["PREVIOUS_DELTAFLOW"]
serve = Serve()
must(serve.addr, "CREATE TABLE t (f real, c char(3)); INSERT INTO t VALUES (0.1, 'a'), (0.5, 'b')")
for name, query in QUERIES.items(): must(serve.addr, f"CREATE MATERIALIZED VIEW {name} AS {query}")
serve.kill()
serve.command[0] = BIN
assert serve.start(), serve.tail()


def rows(query): return sorted(must(serve.addr, query)["rows"], key=str)
def wrong_views(): return [name for name, query in QUERIES.items() if rows(f"TABLE {name}") != rows(query)]


wrong = wrong_views()
for name, query in QUERIES.items(): must(serve.addr, f"CREATE OR REPLACE MATERIALIZED VIEW {name} AS {query}")
assert not wrong_views(), "replacing the views did not correct them"
verdict(bool(wrong), f"{len(wrong)} of {len(QUERIES)} views differed from their queries until they were replaced: {wrong}")
