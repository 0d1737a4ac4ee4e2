"""While the workers replay the log, each plain PURGE has them start again, so frequent purges keep every view away.

Promise 6. Steps: a table has 3 million rows and a view. The workers run a tenth of the time, which stands for a larger
table, and a PURGE REBUILD begins a rebuild. A client then purges an empty table that no view reads, again and again.
With CONTROL=1 it does not.
Expected: the view answers within 100 s. Seen: it answers only once the purges have stopped.
"""

import os
import signal
import threading
import time

from rig import Cluster, background, must, send, sql, until, verdict, view

cluster = Cluster("--nodes", "12", "--processes-per-replica", "1", "--threads", "1", "--memory", "2GiB")
A = cluster.addr
must(A, "CREATE TABLE t (id text PRIMARY KEY, n int); CREATE TABLE other (id int)")
must(A, "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM t")
rows = "".join(f"parcel-@-{n},{n}\n" for n in range(100_000))
for batch in range(30):
    body = "id,n\n" + rows.replace("@", str(batch))
    assert until(lambda: send(A, "t", body)[0] == 200, 120)
assert until(lambda: view(A, "v")[0] == 200, 120)
has_ended = threading.Event()


def slow_down():
    while not has_ended.is_set():
        for number, seconds in ((signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01)):
            for worker in cluster.names("worker"):
                cluster.signal(worker, number)
            time.sleep(seconds)


def purge():
    while not has_ended.wait(0.2) and not os.environ.get("CONTROL"):
        sql(A, "PURGE FROM other WHERE id = 1")


must(A, "PURGE REBUILD FROM t WHERE n = 0")
began, threads = time.time(), [background(slow_down), background(purge)]
has_answered = until(lambda: view(A, "v", timeout=2)[0] == 200, 100)
has_ended.set()
for thread in threads:
    thread.join()
assert until(lambda: view(A, "v")[0] == 200, 120)
starts = open(cluster.dir + "/gateway-0.log").read().count("rebuilds the workers")
verdict(not has_answered, f"the view answered after {time.time() - began:.0f} s, and {starts} plain purges had the workers rebuilt")
