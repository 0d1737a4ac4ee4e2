"""After two of etcd's disks are lost, the cluster waits for `--refound`, although the witnesses have every tick (K58).

Expected: input is taken again once the members have been started. Seen: it is refused.
"""

from rig import Cluster, background, call, send, until, verdict

cluster = Cluster("--threads", "1", "--memory", "256MiB")
assert until(lambda: call(cluster.addr, "POST", "/v1/sql", "CREATE TABLE IF NOT EXISTS t (n int)")[0] == 200, 120)
cluster.kill("etcd-0", "etcd-1")
cluster.wipe("etcd-0")
cluster.wipe("etcd-1")
background(lambda: cluster.command("up"))
assert until(lambda: not cluster.dead(), 120)
goes_on = until(lambda: send(cluster.addr, "t", "n\n1\n", timeout=3)[0] == 200, 10)
verdict(not goes_on, f"input was taken within 10 s: {goes_on}")
