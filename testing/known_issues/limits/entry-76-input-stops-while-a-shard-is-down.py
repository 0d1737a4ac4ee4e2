"""While both replicas of one shard are down, all input is refused (K76).

Expected: input is taken, and waits in the log. Seen: it gets 429.
"""

from rig import Cluster, call, send, until, verdict

cluster = Cluster("--nodes", "14", "--shards", "2", "--threads", "1", "--memory", "256MiB")
assert until(lambda: call(cluster.addr, "POST", "/v1/sql", "CREATE TABLE IF NOT EXISTS t (n int)")[0] == 200, 120)
cluster.kill("worker-0", "worker-2")
is_refused = until(lambda: send(cluster.addr, "t", "n\n1\n")[0] == 429, 120)
verdict(is_refused, f"input was refused: {is_refused}")
