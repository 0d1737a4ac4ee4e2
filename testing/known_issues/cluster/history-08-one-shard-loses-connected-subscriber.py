"""In a cluster of one shard, which is the default, a connected subscriber does not outlast 80 s in which the shard is
down and loses its checkpoints.

Promise (P147): "A connected subscriber outlasts a shard that is down for up to ten minutes and returns without
checkpoints."

Steps: a cluster of 12 nodes with one shard has a view, a writer and a connected subscriber. Both workers are killed and
lose their disks. They are started again 80 s later. With CONTROL=1 the cluster has two shards, and the same happens to
both workers of one of them.

Expected: the subscriber goes on with every change, as it does with CONTROL=1.
Seen: it ends with `history_gone`, and has to start again from a snapshot. The changes of the first 20 s of the outage
are never sent.

Cause (read): the log does keep the history for the workers that are away. But `open` in
crates/cluster/src/replica/opening.rs starts a worker that holds the whole of a replica from `log.base()`, which is a
minute old. Only `rebuild` in replica/build.rs, which a replica of several processes goes through, asks for
`base_before_pins`.
"""

import os
import time

from historykit import subscriber_through
from rig import verdict

shards = 2 if os.environ.get("CONTROL") else 1


def outage(cluster):
    lost = [worker for worker in cluster.names("worker") if int(worker.split("-")[1]) % shards == shards - 1]
    cluster.kill(*lost)
    for worker in lost:
        cluster.wipe(worker)
    time.sleep(80)


ending = subscriber_through(shards, outage)
verdict(ending is not None, f"the subscription ended: {ending}" if ending else "the subscriber went on")
