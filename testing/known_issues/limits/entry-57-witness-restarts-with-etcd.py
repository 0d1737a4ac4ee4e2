"""While one witness is down, the cluster waits for an operator if another restarts together with etcd.

Steps: store-2 is killed for good. Later store-0 and two members of etcd are killed, and started again with their disks.

Expected: input is taken again. Seen: it is refused until store-2 is declared lost.
"""

import time

from rig import Cluster, background, call, send, until, verdict

cluster = Cluster("--threads", "1", "--memory", "256MiB")
assert until(lambda: call(cluster.addr, "POST", "/v1/sql", "CREATE TABLE IF NOT EXISTS t (n int)")[0] == 200, 60)
cluster.kill("store-2")
time.sleep(3)
restarted = ["etcd-0", "etcd-1", "store-0"]
cluster.kill(*restarted)
time.sleep(2)
for node in restarted:
    background(lambda node=node: cluster.command("start", node))
assert until(lambda: "store-0" not in cluster.dead(), 60)
goes_on = until(lambda: send(cluster.addr, "t", "n\n1\n", timeout=3)[0] == 200, 10)
verdict(not goes_on, f"input was taken within 10 s: {goes_on}")
