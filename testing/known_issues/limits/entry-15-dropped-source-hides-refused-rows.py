"""A replicated table that lacks a refused row is read as complete once its source is dropped (K15).

Expected: reads go on failing, or the DROP is refused.
"""

from connectkit import login, session
from rig import Postgres, Serve, must, sql, until, verdict

postgres = Postgres()
session(
    postgres
).execute("""CREATE TABLE prices (id int PRIMARY KEY, price numeric); INSERT INTO prices VALUES (1, 5), (2, 'NaN');
       CREATE PUBLICATION marrow FOR TABLE prices""")
A = Serve().addr
must(A, f"CREATE SOURCE erp FROM POSTGRES ({login(postgres)}, publication = 'marrow')")
assert until(lambda: "has refused" in str(sql(A, "SELECT id FROM prices")), 120)
sql(A, "DROP SOURCE erp", 120)
assert until(lambda: sql(A, "SELECT id FROM prices")[0] not in (0, 503), 120)
status, answer = sql(A, "SELECT id FROM prices", 60)
verdict(status == 200 and answer["rows"] == [[1]], f"of the ids 1 and 2, the table answers {status} {answer}")
