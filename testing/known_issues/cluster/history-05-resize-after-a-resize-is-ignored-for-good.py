"""A `cluster resize` that follows another at once is ignored by every running node, so it never finishes, however often
it is run.

Promises (P110): "Workers can be added or drained, and every node restarted in turn, while the cluster serves." (P112):
"Each of these commands may be interrupted, any nodes may fail meanwhile, and running it again finishes it."

Steps: a cluster of 14 nodes moves two of its workers to another machine, as a script would: `cluster resize --nodes
12`, and then at once `cluster resize --nodes 14 --worker-machines 127.0.0.3`. There is no fault. With CONTROL=1 there
are 3 s between the two commands. In a cluster with zones it needs no --worker-machines, if the new workers are placed
in other zones than those that left.

Expected: the second command finishes in about 10 s, as it does with CONTROL=1.
Seen: it waits for ever, with "its replicas are changing size", and does so again when it is run again. The gateways and
the old workers have logged "ignoring the change to cluster.toml: workers can be added and removed only at the end of
their list". They keep the list of drained workers until they are restarted, and never learn of the new ones.

Cause (read): `resize` in crates/launcher/src/local/mod.rs writes the file without the drained workers last, and returns
before any node has read it. Nodes look once a second (`refresh` in crates/deltaflow/src/node/configuration.rs), and
compare the file with the last one that they accepted. `ClusterConfig::check_change` in crates/launcher/src/config.rs
then finds another address in the place of a worker that was draining, and refuses this file and every later one.
"""

import os
import time

from rig import Cluster, must, say, verdict

cluster = Cluster("--nodes", "14", "--processes-per-replica", "2", "--threads", "1", "--memory", "256MiB")
must(cluster.addr, "CREATE TABLE t (k int); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
shrunk = cluster.command("resize", "--nodes", "12", timeout=60)
assert shrunk.returncode == 0, shrunk.stderr
if os.environ.get("CONTROL"):
    time.sleep(3)
for attempt, limit in enumerate([45, 25]):
    grown = cluster.command("resize", "--nodes", "14", "--worker-machines", "127.0.0.3", timeout=limit)
    say(f"attempt {attempt + 1}: exit {grown.returncode}.", grown.stderr.strip().splitlines()[-1:])
    if grown.returncode == 0:
        break
ignoring = sorted({line.split(".log")[0] for line in cluster.grep("ignoring the change", 99).splitlines()})
verdict(
    grown.returncode != 0,
    f"the second resize did not finish in two attempts, and {len(ignoring)} nodes ignore the file: {ignoring}"
    if grown.returncode
    else "both resizes finished",
)
