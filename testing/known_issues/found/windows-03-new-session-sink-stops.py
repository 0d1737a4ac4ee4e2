"""A PostgreSQL sink of final sessions that is dropped and created again over four seconds later stops, though it has
missed nothing.

Promise (docs/guides/postgres.md): a sink stops only if it lacks windows, and a new sink takes over a former one's
tables. Steps: a view of SESSION windows with EMIT FINAL and a retention of 8 hours has a sink. It is dropped, and
created again 7 s later, after a PURGE that makes it load again. GAP=75 needs no purge, since the view's history is then
gone. With CONTROL=1 it is created again at once.
Expected: it goes on, as under d3a58c7e. Seen: it fails for good, and says that it lacks windows of 8 hours ago, before
the table existed.
Cause: the new sink's hold begins at its creation, but `reload` passes the table's old `complete` to `departed`, and for
sessions `lost_windows` is not empty after any gap of over SHORTEST_STAY. 0.3.0 looked whether such a session exists.
"""

import os
import time

from connectkit import CONTROL, connector, login, session
from rig import Postgres, Serve, must, until, verdict

pg = Postgres()
db = session(pg)
server = Serve()
A = server.addr
SINK = f"CREATE SINK books FROM visits INTO POSTGRES ({login(pg)})"
must(
    A,
    f"""CREATE TABLE clicks (p int, at timestamptz) WITH (append_only = true, event_time = 'at', lateness = '1 second', retention = '8 hours');
  CREATE MATERIALIZED VIEW visits AS SELECT window_start, sum(p) AS p FROM SESSION(clicks, at, interval '1 second') GROUP BY window_start, window_end EMIT FINAL; {SINK}""",
)


def got():
    return sorted(p for (p,) in db.execute("SELECT p FROM visits"))


assert until(lambda: connector(A, "books")["status"] == "running", 30)
must(A, "INSERT INTO clicks VALUES (1, now())")
assert until(lambda: got() == [1], 30)
must(A, "DROP SINK books")
time.sleep(0 if CONTROL else int(os.environ.get("GAP", 7)))
if "GAP" not in os.environ:
    must(A, "PURGE FROM clicks WHERE p = 99")
must(A, SINK)
must(A, "INSERT INTO clicks VALUES (2, now())")
verdict(
    not until(lambda: got() == [1, 2], 13), f"the table has {got()}; the sink says: {connector(A, 'books')['error']}"
)
