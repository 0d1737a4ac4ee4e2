"""A gateway that was paused through two resizes knows only one replica for good, while `cluster status` says that all
have caught up.

Promises P57 and P53 (docs/operations/cluster.md): "A node has caught up when the cluster could lose another", and with
any one node dead, times complete.

Steps: gateway-1 is paused. Two workers are drained, and 3 s later two are added on another machine. Both commands
succeed. The gateway goes on, and `cluster status` succeeds. Then one worker is killed. With CONTROL=1 the gateway is
not paused.

Expected: both gateways answer, or `cluster status` fails beforehand and names the gateway.
Seen: gateway-1 has logged "ignoring the change to cluster.toml", and still reports that it has caught up. After one
worker's death it answers every read with 503.

Cause (read): as in history-05, `ClusterConfig::check_change` compares the file with the last one that the node
accepted. Waiting in `resize` would not cure this case. And a node's check does not fail while it ignores its file.
"""

import signal
import time

from followkit import CONTROL
from rig import Cluster, must, say, until, verdict, view

cluster = Cluster("--nodes", "14", "--processes-per-replica", "2", "--threads", "1", "--memory", "256MiB")
must(cluster.addr, "CREATE TABLE t (k int); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
if not CONTROL:
    cluster.signal("gateway-1", signal.SIGSTOP)
for flags in (["--nodes", "12"], ["--nodes", "14", "--worker-machines", "127.0.0.3"]):
    done = cluster.command("resize", *flags, timeout=40)
    time.sleep(3)
    if done.returncode:
        verdict(False, f"resize does not succeed beside the paused gateway: {done.stderr[-200:]}")
cluster.signal("gateway-1", signal.SIGCONT)
time.sleep(6)
say(cluster.grep("ignoring the change"))
if cluster.command("status").returncode:
    verdict(False, "cluster status says that some node has not caught up")
for worker in ("worker-0", "worker-1"):
    cluster.kill(worker)
    time.sleep(3)
    answers = [until(lambda: view(gateway, "v")[0] == 200, 15) for gateway in cluster.gateways]
    if not all(answers):
        break
    assert cluster.command("start", worker).returncode == 0
verdict(
    not all(answers),
    f"every node had caught up. With only {worker} dead, whether each gateway answered within 15 s: {answers}",
)
