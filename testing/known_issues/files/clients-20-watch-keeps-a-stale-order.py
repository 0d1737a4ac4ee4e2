"""`deltaflow watch` goes on showing a ranking in its old order, if the view sorts by a column that it does not select.

Promises: P205, "`deltaflow watch` shows a view live"; P19, a read gives the answer "in the view's `ORDER BY`".

Steps: watch `SELECT route FROM delays ORDER BY minutes DESC LIMIT 50`. The last route becomes the most delayed. With
CONTROL=1 the view selects `minutes` too.

Expected: within a second the routes are shown in the new order, as a read of the view gives them.
Seen: the old order stays until some route enters or leaves. The subscription keeps completing times, so a terminal
calls the table "live".

Cause: `follow` in crates/client/src/watch.rs reads the view again only after a line of changes. An update that changes
only hidden columns has no line (`LineEncoding::changes` in crates/gateway/src/follow/encoding.rs). By the same
reasoning a replacement that changes only the `ORDER BY` is missed too.
"""

import os
import subprocess

from rig import BIN, Serve, background, must, until, verdict, view

server = Serve()
A = server.addr
must(
    A,
    f"""CREATE TABLE delays (route text PRIMARY KEY, minutes int); INSERT INTO delays VALUES ('Leeds', 30), ('York', 20), ('Hull', 10);
            CREATE MATERIALIZED VIEW worst AS SELECT route{", minutes" if os.environ.get("CONTROL") else ""} FROM delays ORDER BY minutes DESC LIMIT 50""",
)
watch = subprocess.Popen([BIN, "watch", "worst", "--http", A], stdout=subprocess.PIPE, text=True)
lines = []
background(lambda: [lines.append(line.split()[0]) for line in watch.stdout if line.strip()])
assert until(lambda: lines[-3:] == ["Leeds", "York", "Hull"], 20)
must(A, "UPDATE delays SET minutes = 90 WHERE route = 'Hull'")
right = [row[0] for row in view(A, "worst")[1]["rows"]]
assert right == ["Hull", "Leeds", "York"]
until(lambda: lines[-3:] == right, 10)
is_running = watch.poll() is None
watch.kill()
verdict(is_running and lines[-3:] != right, f"the view is {right}, and `watch` shows {lines[-3:]}")
