"""A subscriber cannot resume from just before a TRUNCATE, if another table has been purged since.

With CONTROL=1 there is no purge.
Expected: the subscription resumes.
"""

import http.client

from connectkit import CONTROL
from rig import Serve, must, verdict

A = Serve().addr
must(A, "CREATE TABLE u (n int); INSERT INTO u VALUES (1)")
must(A, "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE MATERIALIZED VIEW v AS TABLE t")
place = must(A, "TABLE v")["time"]
must(A, "TRUNCATE t")
if not CONTROL:
    must(A, "PURGE FROM u WHERE n = 1")
assert must(A, "TABLE v")["rows"] == []
subscriber = http.client.HTTPConnection(A, timeout=60)
subscriber.request("GET", f"/v1/subscribe?views=v&after={place}")
response = subscriber.getresponse()
line = response.readline().decode()
assert response.status in (200, 410), line
verdict("history_gone" in line, f"resuming gets {response.status} {line}")
