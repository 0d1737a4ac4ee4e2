"""A standby sequencer that is cut off from etcd says that it has caught up, though it cannot take over.

Promise P57 (docs/operations/cluster.md): "A node has caught up when the cluster could lose another", and "Take a node
down only while all nodes have caught up."

Steps: the standby sequencer is cut off from the etcd nodes alone, as a wrong firewall rule would do. After 12 s
`cluster status` succeeds, so the operator takes the leading sequencer down. With CONTROL=1 there is no cut.

Expected: `cluster status` fails and names the standby, or input goes on.
Seen: every node has "caught up". Once the leader is down, no input is accepted for as long as the cut lasts.

Cause (read in the manual's table, and not traced in the code): a sequencer's check needs only a recent tick, which it
still gets. To lead, it needs etcd.
"""

import time

from followkit import CONTROL, cut
from rig import Cluster, must, send, until, verdict

cluster = Cluster("--isolate", "--threads", "1", "--memory", "256MiB")
A = cluster.addr
must(A, "CREATE TABLE t (k int)")
leader = max(cluster.grep("this sequencer now leads").splitlines(), key=lambda line: line.split(".log:")[1]).split(
    ".log:"
)[0]
(standby,) = set(cluster.names("sequencer")) - {leader}
if not CONTROL:
    cut(cluster, standby, cluster.names("etcd"))
time.sleep(12)
if cluster.command("status").returncode:
    verdict(False, "cluster status says that some node has not caught up")
cluster.kill(leader)
goes_on = until(lambda: send(A, "t", "k\n1\n", timeout=3)[0] == 200, 30)
verdict(not goes_on, f"every node had caught up; with only {leader} down, input was accepted within 30 s: {goes_on}")
