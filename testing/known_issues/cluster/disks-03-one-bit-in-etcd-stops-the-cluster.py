"""One flipped bit on one etcd member's disk keeps the whole cluster from starting, and nothing names that member.

Promises: P14, "A damaged file is caught by its checksum and copied again"; P54, "the cluster resumes by itself once its
nodes are back"; and promise 8, "An unhealthy node costs no more than a dead one".

Steps: a cluster takes some rows, and is stopped with `cluster down`. One bit of etcd-0's database is flipped, in the
value of the key `head`. All other disks are sound. Then `cluster up`. With CONTROL=1, etcd-0's whole folder is emptied
instead.

Expected: the cluster serves again, as it does when that member has lost its whole disk.
Seen: `cluster up` never returns, and every read and batch fails. The witnesses say that "only a witness that is out of
touch can supply" a tick, although all three are in touch. Nothing points to etcd-0. Stopping that one node brings the
cluster back.

Cause (read): etcd has no checksums in its database, and after a full stop a member starts from its disk. `Etcd::call`
in crates/quorum/src/etcd/mod.rs believes the first member that answers, and keeps to it. `Witness::recover_under` then
waits for a head that no witness has, and `Etcd::swap` takes it to mean that the tick has been trimmed. Neither asks
another member.
"""

import os
import re
import time

from rig import Cluster, must, say, send, until, verdict, view

cluster = Cluster("--memory", "256MiB", "--threads", "1")
A = cluster.addr
must(A, "CREATE TABLE t (id int); CREATE MATERIALIZED VIEW n AS SELECT count(*) FROM t")
for i in range(20):
    assert send(A, "t", "id\n1\n", "p", i)[0] == 200
time.sleep(7)
assert cluster.command("down").returncode == 0

if os.environ.get("CONTROL"):
    cluster.wipe("etcd-0")
else:
    path = cluster.dir + "/etcd-0/etcd/member/snap/db"
    data = bytearray(open(path, "rb").read())
    # A record has the key, three numbers and then the value. Freed pages hold the earlier values.
    records = re.finditer(
        rb"/head\x10[\x80-\xff]*[\x00-\x7f]\x18[\x80-\xff]*[\x00-\x7f] [\x80-\xff]*[\x00-\x7f]\*(.)", bytes(data), re.S
    )
    heads = [(int(data[found.end() : found.end() + found[1][0]]), found.end()) for found in records]
    head, at = max(heads)
    data[at] ^= 4 if data[at] < ord("4") else 1 if data[at] % 2 == 0 else 2
    say(f"the head {head} becomes {data[at : at + len(str(head))].decode()}")
    open(path, "wb").write(data)

up = cluster.command("up", timeout=45)
if up.returncode:
    up = cluster.command("up", timeout=20)
sent, read = send(A, "t", "id\n1\n", "p", 20, timeout=10), view(A, "n")
say("up:", up.returncode, up.stderr[-300:], "| batch:", sent[0], "| read:", read[0])
well = sent[0] == 200 and read[0] == 200 and read[1]["rows"] == [[21]]
if not well:
    say(cluster.grep("WARN|ERROR", 3))
    cluster.kill("etcd-0")
    say(
        "without etcd-0, a batch is acknowledged:",
        until(lambda: send(A, "t", "id\n1\n", "p", 20, timeout=5)[0] == 200, 20),
    )
verdict(
    not well,
    "the cluster serves again"
    if well
    else f"over a minute after the start, a batch gets {sent[0]} and a read gets {read[0]}",
)
