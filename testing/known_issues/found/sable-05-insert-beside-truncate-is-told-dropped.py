"""An INSERT ... SELECT that a TRUNCATE of its target overtakes is told that the table was dropped, which no client retries."""

import collections
import time

from rig import Serve, background, must, sql, verdict

address = Serve().addr
must(address, "CREATE TABLE target (id int); CREATE TABLE origin (id int); INSERT INTO origin VALUES (1)")
end = time.time() + 12
seen = collections.Counter()


def truncate():
    while time.time() < end:
        sql(address, "TRUNCATE target")
        time.sleep(0.002)


background(truncate)
slow_to_bind = ",".join(map(str, range(9, 1500)))
while time.time() < end:
    status, answer = sql(address, f"INSERT INTO target SELECT id FROM origin WHERE id NOT IN ({slow_to_bind})")
    seen["ok" if status == 200 else answer["error"]["code"]] += 1
verdict(seen["undefined_table"], dict(seen))
