"""Nothing tells a view's reader that its source is paused (K14).

Steps: a source is paused, and a row is added upstream.
Expected: the read fails, or its answer differs from a healthy one in more than its times.
"""

from connectkit import connector, login, rows_or_none, session
from rig import Postgres, Serve, must, until, verdict, view

postgres = Postgres()
db = session(postgres)
db.execute("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE PUBLICATION marrow FOR TABLE t")
A = Serve().addr
must(A, f"CREATE SOURCE erp FROM POSTGRES ({login(postgres)}, publication = 'marrow')")
assert until(lambda: rows_or_none(A, "TABLE t") and not connector(A, "erp")["error"], 120)
must(A, "CREATE MATERIALIZED VIEW v AS TABLE t")
status, healthy = view(A, "v", 60)
assert status == 200, healthy
must(A, "ALTER SOURCE erp PAUSE")
assert until(lambda: not db.execute("SELECT 1 FROM pg_replication_slots WHERE active").fetchall(), 120)
db.execute("INSERT INTO t VALUES (2)")
status, answer = view(A, "v", 60)
is_silent = status == 200 and answer.keys() == healthy.keys() and "erp" not in str(answer)
verdict(is_silent, f"with two rows upstream and its source paused, the view answers {status} {answer}")
