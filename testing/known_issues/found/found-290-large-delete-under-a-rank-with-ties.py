"""Deleting 900,000 tied rows under `rank() <= 1` takes so long that the next read of the view is refused.

Steps, with `--memory 1GiB`, one worker and no fault. A table has 900,000 players with the score 0, and one leader.
One statement deletes every row, and then the view is read.

Expected: the view is empty.
Seen: after five seconds the read gets 503, because no worker has caught up. The view is right once it has.

Each part of the delete reads all the ties again, and the parts are small while memory for steps is crowded.
Whether the read is refused depends on the speed of the machine.
"""
from rig import *

PLAYERS = 900000
TABLE = "CREATE TABLE players (id int PRIMARY KEY, score int, name text, league text)"
VIEW = """CREATE MATERIALIZED VIEW leaders AS SELECT id, name
            FROM (SELECT *, rank() OVER (ORDER BY score DESC) AS place FROM players WHERE league = 'a') z WHERE place <= 1"""

server = Serve(workers=1)
must(server.addr, TABLE + ";" + VIEW)
must(server.addr, "INSERT INTO players VALUES (0, 100, 'leader', 'a')")
for start in range(1, PLAYERS, 300000):
    must(server.addr, f"INSERT INTO players SELECT i, 0, 'player number ' || i, 'a' FROM generate_series({start}, {start + 299999}) i")
assert view(server.addr, "leaders", 120)[1]["rows"] == [[0, "leader"]]

must(server.addr, "DELETE FROM players")
status, answer = view(server.addr, "leaders", 120)
verdict(status != 200 or answer["rows"] != [], f"the read after the delete got {status}: {str(answer.get('rows', answer))[:330]}")
