"""Queries that the guide calls lookups read whole tables, if a column is a `numeric`, an `interval` or a `char`, or a
join mixes text types.

Promise: P194, "A read ... by an indexed key or range costs the same however large the table is, and `EXPLAIN` of such a
query begins with `Lookup`". lookups.md: "An index serves `=`, `IN` and `= ANY` on its leading columns, a range on the
next one, and `ORDER BY ... LIMIT`", and its one exception is a table's own index on a text key or a key of several
columns.

Steps: `EXPLAIN` queries of the guide's forms, each of which has an index. With CONTROL=1 those columns are floats and
texts.

Expected: each begins with `Lookup`, or `CREATE INDEX` is refused or gives a notice.
Seen: each reads whole tables, and so an index on a delay or a price of no fixed scale is stored and never used, even
for `=`. The guide's own join of scans and parcels by `USING` reads all scans if one barcode is a `varchar(20)` and the
other a `text`, and the `varchar` comes first.

Cause, which was read: `bound` in crates/plan/src/lookup/constraint.rs leaves out `numeric` and `char`, and any column
that is compared by its canonical form. The column that `USING` gives is a cast, which is not seen as the key.
"""

import os
import time

from rig import Serve, must, sql, verdict

control = os.environ.get("CONTROL")
kg, price, delay, depot, barcode = (
    ("float8",) * 3 + ("text",) * 2 if control else ("numeric(6, 2)", "numeric", "interval", "char(4)", "varchar(20)")
)
server = Serve()
A = server.addr
must(
    A,
    f"""CREATE TABLE parcels (barcode {barcode} PRIMARY KEY, kg {kg}, price {price}, delay {delay}, depot {depot});
            CREATE TABLE scans (barcode text NOT NULL, hub int) WITH (append_only = true, partition_by = 'barcode')""",
)
queries = {
    "kg": "SELECT * FROM parcels WHERE kg BETWEEN 30 AND 31",
    "price": "SELECT * FROM parcels WHERE price = 10",
    "delay": "SELECT * FROM parcels ORDER BY delay DESC LIMIT 50",
    "depot": "SELECT * FROM parcels WHERE depot BETWEEN 'LA' AND 'LB'",
}
for column in list(queries):
    status, answer = sql(A, f"CREATE INDEX ON parcels ({column})")
    if status != 200 or answer.get("notices"):
        del queries[column]
queries["join"] = "SELECT hub, kg FROM parcels JOIN scans USING (barcode) WHERE barcode = 'MW1'"
must(A, "INSERT INTO parcels (barcode) VALUES ('MW1')")
time.sleep(2)
scanning = [
    name for name, query in queries.items() if not must(A, "EXPLAIN " + query)["rows"][0][0].startswith("Lookup")
]
verdict(scanning, f"these read whole tables: {', '.join(scanning)}" if scanning else "every query is a lookup")
