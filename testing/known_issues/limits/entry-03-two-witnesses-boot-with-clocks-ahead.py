"""If all three witnesses' machines boot, and two have clocks that are ahead, commit time follows those.

Steps: the cluster is stopped, and the records that last only until a reboot are removed. Two stores start a day ahead.

Expected: no stamp is ahead of the true time. Seen: stamps are a day ahead, so rows expire.
"""

import os
import struct
import subprocess

from rig import SCRATCH, Cluster, call, now_ms, until, verdict

shim = SCRATCH + "/shim.so"
subprocess.run(
    ["cc", "-shared", "-fPIC", "-o", shim, os.environ["DELTAFLOW_SOURCE"] + "/testing/faults/shim.c", "-ldl"],
    check=True,
)
cluster = Cluster("--threads", "1", "--memory", "256MiB", env={"LD_PRELOAD": shim, "FAULTS_SWITCHES": SCRATCH})
assert cluster.command("down").returncode == 0
subprocess.run(["find", cluster.dir, "-name", "clock", "-delete"], check=True)
for store in ("store-0", "store-1"):
    with open(f"{SCRATCH}/{store}", "wb") as switches:
        switches.write(struct.pack("q", 86400) + bytes(56))
assert cluster.command("up", timeout=180).returncode == 0
stamps = []


def is_stamped():
    status, answer = call(cluster.addr, "POST", "/v1/sql", "SELECT 1")[:2]
    if status == 200:
        stamps.append(answer["time"])
    return stamps


assert until(is_stamped, 60)
ahead_s = (stamps[0] - now_ms()) // 1000
verdict(ahead_s > 3600, f"commit time is {ahead_s} s ahead")
