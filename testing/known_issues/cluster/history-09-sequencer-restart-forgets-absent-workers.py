"""A restart of the sequencers makes the log forget the workers that are away, so a connected subscriber does not
outlast 85 s without workers, although no disk is lost.

Promises (P147): "A connected subscriber outlasts a shard that is down for up to ten minutes and returns without
checkpoints." (P227): "A restart loads a checkpoint, and does not compute the views again."

Steps: a cluster of 12 nodes has a view, a writer and a connected subscriber. Both workers are killed, and keep their
disks. The two sequencers are restarted, one after the other. The workers are started again 85 s later. With CONTROL=1
the sequencers are left alone.

Expected: the subscriber goes on with every change, as it does with CONTROL=1.
Seen: it ends with `history_gone`, and has to start again from a snapshot. The same happens with two shards.

Cause (read): `AdmissionControl` in crates/log/src/flow_control/admission.rs knows how far each replica has got only
from the reports that it has had since it started. A new leader has had none from workers that are down, so after
`STARTUP_GRACE` (10 s) nothing pins the log, and it is compacted past their checkpoints.
"""

import os
import time

from historykit import subscriber_through
from rig import verdict


def outage(cluster):
    cluster.kill(*cluster.names("worker"))
    time.sleep(3)
    if not os.environ.get("CONTROL"):
        for sequencer in cluster.names("seq"):
            cluster.kill(sequencer)
            cluster.command("start", sequencer, timeout=10)
    time.sleep(82)


ending = subscriber_through(1, outage)
verdict(ending is not None, f"the subscription ended: {ending}" if ending else "the subscriber went on")
