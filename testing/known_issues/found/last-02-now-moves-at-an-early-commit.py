"""A script's now() moves at its early commit, so "stamp the rows, then delete the older ones" deletes what it has just
written.

Promise (P29): SQL means what it does in PostgreSQL, apart from the listed differences. The early commit is listed, but
not that now() moves. Steps: one request upserts rows with now(), counts them, and deletes the rows WHERE seen < now().
Expected, as in PostgreSQL: only the stale row goes. Seen: the table is emptied, without an error.
Cause: kin-03's, elsewhere. commit_early (890dfeda) keeps the local settings, but not transaction.now. It is no
regression. CONTROL=1 leaves out the SELECT.
"""

import os

from rig import Serve, must, verdict

A = Serve(memory="256MiB").addr
must(A, "CREATE TABLE hubs (id int PRIMARY KEY, seen timestamptz); INSERT INTO hubs VALUES (1, '2020-01-01')")
read = "" if os.environ.get("CONTROL") else "SELECT count(*) FROM hubs;"
must(A, f"INSERT INTO hubs VALUES (2, now()), (3, now()); {read} DELETE FROM hubs WHERE seen < now()")
rows = must(A, "SELECT id FROM hubs ORDER BY id")["rows"]
verdict(rows != [[2], [3]], f"the table has {rows}, and PostgreSQL's has 2 and 3")
