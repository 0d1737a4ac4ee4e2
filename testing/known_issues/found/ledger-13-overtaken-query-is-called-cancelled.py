"""On several shards, a query that a TRUNCATE overtakes sometimes fails as cancelled, although nobody cancelled it."""

import collections
import random
import threading
import time

from rig import Cluster, background, must, sql, verdict

cluster = Cluster("--nodes", "14", "--shards", "2", "--processes-per-replica", "1", "--threads", "1")
must(cluster.addr, "CREATE TABLE t (k int PRIMARY KEY, p int); CREATE MATERIALIZED VIEW m AS SELECT k, p FROM t")
seen = collections.Counter()
is_done = threading.Event()


def read():
    while not is_done.is_set():
        status, answer = sql(random.choice(cluster.gateways), "SELECT sum(m.p) FROM m JOIN t ON t.p = m.p")
        seen[answer["error"]["code"] if status == 400 else status] += 1


readers = [background(read) for _ in range(4)]
for _ in range(100):
    must(cluster.addr, "TRUNCATE t; INSERT INTO t VALUES (1, 10), (2, 20)")
    time.sleep(random.uniform(0.02, 0.15))
is_done.set()
for reader in readers:
    reader.join()
verdict(seen["cancelled"], dict(seen))
