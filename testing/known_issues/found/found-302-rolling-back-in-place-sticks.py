"""Rolling back in place to 0.1.0 sticks at the first worker if a replica has several processes.

Promise (docs/operations/upgrading.md): a cluster can move back until the upgrade is finalized, and its workers may be restarted in place.

Steps: the workers of a cluster of 0.1.0, with one shard and two replicas of two workers, are restarted in turn with this release.
The last is then restarted with 0.1.0, and an orchestrator would wait for its `node --check`.
Expected: the check succeeds.
Seen: it says "its replicas are changing size" for as long as the other workers stay as they are. The views answer meanwhile.

PREVIOUS_DELTAFLOW must name a build of 0.1.0. Without one, this script reaches no verdict.
"""
import rig
from rig import *

assert os.environ.get("PREVIOUS_DELTAFLOW"), "set PREVIOUS_DELTAFLOW to a build of 0.1.0"
previous = rig.BIN = os.environ["PREVIOUS_DELTAFLOW"]
cluster = Cluster("--nodes", "14", "--shards", "1", "--processes-per-replica", "2", "--threads", "1", "--memory", "512MiB")
must(cluster.addr, "CREATE TABLE t (k int PRIMARY KEY); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
restarted = {}


def restart(name, program):
    """Whether the worker passes its check within a minute."""
    if name in restarted: restarted[name].kill(); restarted[name].wait()
    else: cluster.kill(name)
    node = [program, "node", name, "--config", cluster.dir + "/cluster.toml"]
    restarted[name] = subprocess.Popen([*node, "--data", f"{cluster.dir}/{name}"], stderr=subprocess.DEVNULL)
    atexit.register(restarted[name].kill)
    return until(lambda: subprocess.run([*node, "--check"], capture_output=True).returncode == 0, 60, 1)


workers = cluster.names("worker")
for name in reversed(workers): assert restart(name, BIN), f"{name} was not updated"
has_passed = restart(workers[-1], previous)
verdict(not has_passed, f"{workers[-1]} {'passed' if has_passed else 'had not passed'} its check within a minute of going back to 0.1.0")
