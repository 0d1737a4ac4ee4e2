"""Replicated text sorts by its bytes, whatever its collation upstream (K16).

Expected: the order is PostgreSQL's, or the source refuses the column.
"""

from connectkit import connector, login, rows_or_none, session
from rig import Postgres, Serve, must, until, verdict

QUERY = "SELECT town FROM towns ORDER BY town"
postgres = Postgres()
db = session(postgres)
db.execute("""CREATE TABLE towns (id int PRIMARY KEY, town text COLLATE "und-x-icu");
              INSERT INTO towns VALUES (1, 'Zwolle'), (2, 'den Haag'); CREATE PUBLICATION marrow FOR TABLE towns""")
A = Serve().addr
must(A, f"CREATE SOURCE erp FROM POSTGRES ({login(postgres)}, publication = 'marrow')")
assert until(lambda: rows_or_none(A, QUERY) or "collation" in str(connector(A, "erp")["error"]), 120)
ours = rows_or_none(A, QUERY)
theirs = [list(row) for row in db.execute(QUERY)]
verdict(ours and ours != theirs, f"the order is {ours}, and upstream {theirs}")
