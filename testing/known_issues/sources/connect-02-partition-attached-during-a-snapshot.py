"""A partition that is attached while a source copies its snapshot gives tables that are at no upstream commit.

Promise P117 (docs/guides/postgres.md, "What a source promises", 1): "At every commit time, all of a source's tables
together equal the publication just after one transaction."

Steps: a publication has a large table, a table `loads` and a partitioned table `sales`, which is published as one. A
new day's 100 rows wait in a table of their own. While the source's snapshot copies the large table, one transaction
attaches that table to `sales` and records it in `loads`. So at every commit, sum(loads.rows) equals count(*) of
`sales`. There is no fault. With CONTROL=1 the transaction runs after the snapshot.

Expected: the two numbers are equal in every answer.
Seen: `sales` has 200 rows while `loads` says 100, for as long as a second snapshot takes.

Cause (read): `take_snapshot` in crates/connectors/src/postgres/source/snapshot.rs compares the catalog once, before it
copies, and relies on its ACCESS SHARE locks from then on. `ATTACH PARTITION` does not wait for those. PostgreSQL plans
each later `COPY` by the present catalog, so it reads the new partition too, whose rows are older than the snapshot. The
tables are swapped in with no second look, and only the stream's next check notices. `ALTER SCHEMA ... RENAME` takes no
such lock either.
"""

import time

from connectkit import CONTROL, connector, login, rows_or_none, session
from rig import Postgres, Serve, must, until, verdict

postgres = Postgres()
db = session(postgres)
db.execute("""CREATE TABLE history AS SELECT n, md5(n::text) AS note FROM generate_series(1, 1500000) n;
              CREATE TABLE loads (day int PRIMARY KEY, rows int); INSERT INTO loads VALUES (1, 100);
              CREATE TABLE sales (day int, item int) PARTITION BY LIST (day); CREATE TABLE sales_1 PARTITION OF sales FOR VALUES IN (1);
              INSERT INTO sales SELECT 1, generate_series(1, 100);
              CREATE TABLE sales_2 AS SELECT 2 AS day, generate_series(1, 100) AS item;
              CREATE PUBLICATION p FOR TABLE history, loads, sales WITH (publish_via_partition_root)""")
A = Serve().addr
must(A, f"CREATE SOURCE erp FROM POSTGRES ({login(postgres)}, publication = 'p')")
assert until(
    lambda: db.execute(
        "SELECT 1 FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'COPY%history%'"
    ).fetchall(),
    60,
    0.01,
)
if CONTROL:
    assert until(lambda: connector(A, "erp")["status"] == "running", 90)
db.execute(
    "BEGIN; ALTER TABLE sales ATTACH PARTITION sales_2 FOR VALUES IN (2); INSERT INTO loads VALUES (2, 100); COMMIT"
)

wrong = []


def has_arrived():
    rows = rows_or_none(A, "SELECT (SELECT coalesce(sum(rows), 0)::int FROM loads), (SELECT count(*)::int FROM sales)")
    if rows and rows[0][0] != rows[0][1]:
        wrong.append((time.time(), rows[0]))
    return rows == [[200, 200]]


assert until(has_arrived, 100, 0.05)
verdict(
    wrong,
    f"for {wrong[-1][0] - wrong[0][0]:.1f} s, `loads` said {wrong[0][1][0]} rows and `sales` had {wrong[0][1][1]}; PostgreSQL never had that state"
    if wrong
    else "`loads` and `sales` agreed in every answer",
)
