"""Several queries that each compute hundreds of megabytes of long rows overrun a worker's budget together.

Promise 7. Steps: in a cluster with --memory 1GiB, a role sends eight statements at once, each of which would insert 240 MB.
Expected: they get 413, within 1,126 MiB. Seen: they get 413 after up to 50 s, and a worker takes 1,300 to 1,500 MiB.
"""
from rig import *

cluster = Cluster("--memory", "1GiB", token="sesame")
must(cluster.addr, "CREATE TABLE notes (s text); CREATE ROLE clerk LOGIN; GRANT INSERT ON notes TO clerk", token="sesame")
token = must(cluster.addr, "CREATE TOKEN carl FOR ROLE clerk", token="sesame")["rows"][0][1]
write = "INSERT INTO notes SELECT repeat('x', 100000) || n FROM generate_series(1, 2400) n"
sql(cluster.addr, write, 120, token)
for client in [background(sql, cluster.addr, write, 120, token) for _ in range(8)]: client.join()
verdict(cluster.watchdog.peak_mib > 1126, f"the peak was {cluster.watchdog.peak_mib} MiB under --memory 1GiB")
