"""A replicated table with a retention answers without a refused row, once an expired row changes upstream.

Promise P117 (docs/guides/postgres.md, "What a source promises", 3): "Nothing is answered from a table that lacks a
row." Reads fail "until the one at which the row is mended or deleted in PostgreSQL".

Steps: the table is created before the source, with a retention of a day, which "Tables" allows. PostgreSQL has an old
order, which has expired here, and a new one. Another new order has the due date `infinity` and is refused, so reads
fail as promised. Then a job upstream deletes the old order. With CONTROL=1 the table has no retention.

Expected: reads go on failing, since the refused order is still in PostgreSQL and not here.
Seen: reads succeed. The view says that the last day's orders total 10, where PostgreSQL has 510. Nothing ever brings
the error back.

Cause (read, and fits the control): the source keeps only a count of missing rows, and lowers it for each updated or
deleted row that its table does not have (`writes_for` and `count_absent` in
crates/connectors/src/postgres/source/commit.rs). It allows for rows that were purged, and not for rows that have
expired.
"""

import time

from connectkit import CONTROL, connector, login, rows_or_none, session
from rig import Postgres, Serve, must, say, sql, until, verdict

postgres = Postgres()
db = session(postgres)
db.execute("""CREATE TABLE orders (id int PRIMARY KEY, price int, placed timestamptz NOT NULL, due timestamptz);
              INSERT INTO orders VALUES (1, 7, now() - interval '30 days', now()), (2, 10, now(), now());
              CREATE PUBLICATION p FOR TABLE orders""")
A = Serve().addr
options = "" if CONTROL else "WITH (event_time = 'placed', retention = '1 day')"
must(A, f"CREATE TABLE orders (id int PRIMARY KEY, price int, placed timestamptz NOT NULL, due timestamptz) {options}")
QUERY = "SELECT sum(price)::int FROM orders WHERE placed > now() - interval '1 day'"
must(
    A,
    f"CREATE MATERIALIZED VIEW today AS {QUERY}; CREATE SOURCE erp FROM POSTGRES ({login(postgres)}, publication = 'p')",
)


def today():
    return rows_or_none(A, "SELECT * FROM today")


assert until(lambda: today() == [[10]], 60), connector(A, "erp")
db.execute("INSERT INTO orders VALUES (3, 500, now(), 'infinity')")
assert until(lambda: today() is None, 30)
say("reads fail:", sql(A, "SELECT * FROM today")[1]["error"]["message"])
db.execute("DELETE FROM orders WHERE placed < now() - interval '7 days'")
until(today, 8)
time.sleep(4)
answer, upstream = today(), db.execute(QUERY).fetchone()[0]
verdict(
    answer and answer != [[upstream]],
    f"PostgreSQL's total is {upstream}, and the view " + (f"answers {answer}" if answer else "still fails"),
)
