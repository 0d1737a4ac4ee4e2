"""In a cluster of several shards, each of a series of purges replays the log from the same snapshot, and so takes longer than the last.

Promise (docs/operations/runbook.md): the pause after a purge "takes as long as after the loss of every checkpoint", which begins at tables that are about a minute old.

Steps: a cluster of two shards takes a row every 100 ms, and is purged every few seconds for 160 s.
Expected: the last purge's replay begins at tables that are at most about 80 s old. The check allows 120 s.
Seen: it begins where the first did, 162 s earlier. With a purge every 20 s, at most 96 s were replayed.
"""
import itertools, re
from rig import *

cluster = Cluster("--nodes", "14", "--shards", "2", "--processes-per-replica", "1", "--threads", "1", "--memory", "512MiB")
must(cluster.addr, "CREATE TABLE t (k int); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
began = now_ms()


def load():
    for k in itertools.count():
        send(cluster.addr, "t", f"k\n{k}\n")
        time.sleep(0.1)


background(load)
for k in itertools.takewhile(lambda _: now_ms() < began + 160_000, itertools.count()):
    time.sleep(3)
    stamp = must(cluster.addr, f"PURGE REBUILD FROM t WHERE k = {k}")["time"]
    assert until(lambda: view(cluster.addr, "v")[0] == 200, 60)
    # Nothing is logged while the replay begins at the very start of the log.
    bases = re.findall(r"tables as of (\d+)", open(cluster.dir + "/worker-0.log").read())
    replayed_s = (stamp - int(bases[-1] if bases else began)) // 1000
    say(f"purge {k} replayed {replayed_s} s of the log")
verdict(replayed_s > 120, f"the last purge replayed {replayed_s} s of the log")
