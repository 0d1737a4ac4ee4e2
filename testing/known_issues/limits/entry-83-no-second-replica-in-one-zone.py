"""A replica is not formed again in the other replica's zone, although a spare is idle there (K83).

Steps: there are two workers in each of two zones. Those of one zone are killed.

Expected: the other two form a replica each. Seen: the shard has one replica.
"""

import subprocess

from rig import BIN, Cluster, until, verdict

zones = ["--zone=a=127.0.0.2", "--zone=b=127.0.0.3", "--zone=c=127.0.0.4", "--worker-machines=127.0.0.2,127.0.0.3"]
sizes = ["--nodes=14", "--processes-per-replica=1", "--threads=1", "--memory=256MiB"]
cluster = Cluster("--name=zoned", "--machines=127.0.0.2,127.0.0.3,127.0.0.4", *zones, *sizes)
workers = {node["name"]: node["address"] for node in cluster.info()["nodes"] if node["role"] == "worker"}
lost = [name for name, address in workers.items() if address == "127.0.0.2"]
left = [name for name in workers if name not in lost]
assert len(left) == 2, workers
cluster.kill(*lost)


def has_two_replicas():
    check = [BIN, "node", left[0], "--config", cluster.dir + "/cluster.toml", "--check"]
    return subprocess.run(check, capture_output=True, check=False).returncode == 0


assert until(lambda: not has_two_replicas(), 120)
is_whole = until(has_two_replicas, 15)
verdict(not is_whole, f"the shard had two replicas again within 15 s: {is_whole}")
