"""A sound row is refused, and its table stays unreadable, when it leaves a row filter and returns within one commit.

Promise P213 (docs/guides/postgres.md, "Tables"): if an update leaves a large value alone, the source "takes a new
snapshot if the row was refused or filtered out until then".

Steps: a publication has the rows of tenant 1. A row with a large value is moved to that tenant, which takes a snapshot,
as promised. Then it is moved away and back in one transaction. With CONTROL=1 the source sees the two moves apart.

Expected: the table has the row.
Seen: the row is refused, and every read of the table fails with `bad_row`, though there is nothing to mend upstream.

Cause (read, and fits the control): `reloaded_rows` remembers the keys for which a snapshot was taken, and `writes_for`
in crates/connectors/src/postgres/source/commit.rs takes a second lack of the same key to mean that its values do not
fit. The entry stays even if that snapshot loaded the row.
"""

import time

from connectkit import CONTROL, connector, login, rows_or_none, session
from rig import Postgres, Serve, must, sql, until, verdict

postgres = Postgres()
db = session(postgres)
db.execute("""CREATE TABLE documents (tenant int, id int, body text, PRIMARY KEY (tenant, id)); ALTER TABLE documents ALTER body SET STORAGE EXTERNAL;
              INSERT INTO documents VALUES (2, 1, repeat('x', 10000)); CREATE PUBLICATION p FOR TABLE documents WHERE (tenant = 1)""")
A = Serve().addr
must(A, f"CREATE SOURCE erp FROM POSTGRES ({login(postgres)}, publication = 'p')")
QUERY = "SELECT id, length(body) FROM documents"
assert until(lambda: connector(A, "erp")["status"] == "running", 60)
db.execute("UPDATE documents SET tenant = 1")
assert until(lambda: rows_or_none(A, QUERY) == [[1, 10000]], 30)
if CONTROL:
    db.execute("UPDATE documents SET tenant = 2")
    assert until(lambda: rows_or_none(A, QUERY) == [], 30)
db.execute("UPDATE documents SET tenant = 2; UPDATE documents SET tenant = 1")
time.sleep(3)
until(lambda: rows_or_none(A, QUERY) == [[1, 10000]], 15)
status, answer = sql(A, QUERY)
verdict(
    answer.get("rows") != [[1, 10000]],
    f"PostgreSQL has the row, and a read gives {answer.get('rows') or answer.get('error')}",
)
