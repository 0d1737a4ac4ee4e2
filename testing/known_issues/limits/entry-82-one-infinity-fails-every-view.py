"""One `infinity` upstream fails every view of its table, even one that does not read that column (K82).

Expected: the view counts both rows.
"""

from connectkit import login, rows_or_none, session
from rig import Postgres, Serve, must, sql, until, verdict

postgres = Postgres()
db = session(postgres)
db.execute("""CREATE TABLE rates (id int PRIMARY KEY, valid_until date); INSERT INTO rates VALUES (1, '2030-01-01');
              CREATE PUBLICATION marrow FOR TABLE rates""")
A = Serve().addr
must(A, f"CREATE SOURCE erp FROM POSTGRES ({login(postgres)}, publication = 'marrow')")
assert until(lambda: rows_or_none(A, "TABLE rates"), 120)
must(A, "CREATE MATERIALIZED VIEW v AS SELECT count(*)::int FROM rates")
db.execute("INSERT INTO rates VALUES (2, 'infinity')")
assert until(lambda: rows_or_none(A, "TABLE v") == [[2]] or "has refused" in str(sql(A, "TABLE v")), 120)
status, answer = sql(A, "TABLE v", 60)
verdict(status != 200, f"a count of the rows answers {status} {answer}")
