"""A confirmed row is gone if its disks are rolled back, and nothing else remembers it (K4).

Steps: every folder goes back to a copy from before the row was written.

Expected: the row is there, or the cluster refuses to start. Seen: it starts without the row.
"""

import os
import shutil

from rig import Cluster, call, must, send, until, verdict

cluster = Cluster("--threads", "1", "--memory", "256MiB")
assert until(lambda: call(cluster.addr, "POST", "/v1/sql", "CREATE TABLE IF NOT EXISTS t (n int)")[0] == 200, 120)
nodes = list(cluster.pids())
assert cluster.command("down").returncode == 0
for node in nodes:
    shutil.copytree(f"{cluster.dir}/{node}", f"{cluster.dir}-old/{node}")
assert cluster.command("up", timeout=180).returncode == 0
assert until(lambda: send(cluster.addr, "t", "n\n1\n", producer="p")[0] == 200, 120)
assert cluster.command("down").returncode == 0
for node in nodes:
    shutil.rmtree(f"{cluster.dir}/{node}")
    os.rename(f"{cluster.dir}-old/{node}", f"{cluster.dir}/{node}")
if cluster.command("up", timeout=180).returncode:
    verdict(False, "the cluster does not start")
assert until(lambda: call(cluster.addr, "POST", "/v1/sql", "TABLE t")[0] == 200, 120)
rows = must(cluster.addr, "TABLE t")["rows"]
verdict(not rows, f"the cluster has started with {len(rows)} of its 1 rows")
