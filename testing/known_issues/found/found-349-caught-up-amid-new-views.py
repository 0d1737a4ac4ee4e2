"""While new views keep coming, a slower worker says that it has caught up although it lacks a view that the other serves.

Promise (docs/reference/contract.md, 8): a node reports that it has caught up only when the cluster could lose another.

Steps: worker-1 runs a fifth of the time. Costly views are created one after another. Four seconds after each has first answered,
`cluster start worker-1` asks whether that worker has caught up. If it has, worker-0 is killed, as a rolling restart would do next.

Expected: the view goes on answering, or `start` waits.
Seen: `start` waits for the first few views, and then returns at once although worker-1 is still computing the latest. The limit on
rounds is deliberate, since a restart or a resize might otherwise never end (crates/cluster/src/replica/takeover.rs).
"""
import contextlib
from rig import *

cluster = Cluster("--nodes", "12", "--threads", "1", "--memory", "512MiB")
must(cluster.addr, "CREATE TABLE u (k int); INSERT INTO u SELECT generate_series(1, 12000)")

def throttle(pid=cluster.pids()["worker-1"]):
    with contextlib.suppress(ProcessLookupError):
        while True: os.kill(pid, signal.SIGSTOP); time.sleep(0.04); os.kill(pid, signal.SIGCONT); time.sleep(0.01)

background(throttle)
for number in range(7):
    name = f"v{number}"
    must(cluster.addr, f"CREATE MATERIALIZED VIEW {name} AS SELECT count(*) FROM u a JOIN u b ON (a.k * b.k) % {1000 + number} = 7")
    assert until(lambda: view(cluster.addr, name)[0] == 200, 60)
    say(name, "answers"); time.sleep(4)
    if cluster.command("start", "worker-1", timeout=1.5).returncode == 0:
        cluster.kill("worker-0")
        status, _ = view(cluster.addr, name, timeout=2)
        verdict(status != 200, f"the worker had caught up after {number + 1} views, and a read of the last then got {status}")
    assert cluster.command("start", "worker-1", timeout=60).returncode == 0
verdict(False, "the worker never said too early that it had caught up")
