"""A source never recovers after its publication is dropped and made again, if a row was written in between.

Promise P213 (docs/guides/postgres.md, "Tables"): if "the publication or one of its tables, row filters or column lists
changes, even if the change is undone", the source "takes a new snapshot". "A failing connector retries by itself."

Steps: on PostgreSQL 15, a migration runs DROP PUBLICATION and then CREATE PUBLICATION for the same table, while the
application writes. With CONTROL=1 no row is written between the two.

Expected: a new snapshot, after which the table is equal to PostgreSQL's.
Seen: the source fails at every attempt with 'publication "p" does not exist', although it exists. Views answer from the
old rows, and PostgreSQL keeps its WAL. The message does not name the cure, which is RESNAPSHOT.

Cause (read, and fits the control): before version 18, PostgreSQL's stream ends with that error at any change that was
logged while the publication was missing. `run` in crates/connectors/src/postgres/source/mod.rs compares only the
tables' definitions before it streams. The publication's new identity is compared by `commit_received` in stream.rs,
which loses the race with the receiver's error each time.
"""

import time

from connectkit import CONTROL, connector, login, rows_or_none, session
from rig import Postgres, Serve, must, until, verdict

postgres = Postgres()
db = session(postgres)
db.execute(
    "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); CREATE PUBLICATION p FOR TABLE orders"
)
A = Serve().addr
must(A, f"CREATE SOURCE erp FROM POSTGRES ({login(postgres)}, publication = 'p')")


def count():
    return rows_or_none(A, "SELECT count(*) FROM orders")


assert until(lambda: count() == [[1]] and connector(A, "erp")["status"] == "running", 60)
time.sleep(1)
db.execute("DROP PUBLICATION p")
if not CONTROL:
    db.execute("INSERT INTO orders VALUES (2)")
db.execute("CREATE PUBLICATION p FOR TABLE orders")
db.execute("INSERT INTO orders VALUES (2), (3) ON CONFLICT DO NOTHING")
has_recovered = until(lambda: count() == [[3]], 60)
source = connector(A, "erp")
verdict(
    not has_recovered and "RESNAPSHOT" not in (source["error"] or ""),
    f"PostgreSQL has 3 rows and the table has {count()[0][0]}; the source is {source['status']}, with the error {source['error']}",
)
