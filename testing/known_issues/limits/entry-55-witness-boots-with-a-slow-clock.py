"""While one witness is down, commit time lags if another boots with a clock that is behind (K55).

Steps: store-2 is killed for good. Store-0 is down for 10 s, loses the record that lasts only until a reboot, and starts an
hour behind.

Expected: stamps are within 5 s of the true time. Seen: they are behind, and fall further behind.
"""

import os
import struct
import subprocess
import time
from pathlib import Path

from rig import BIN, SCRATCH, Cluster, background, call, now_ms, send, until, verdict

shim = SCRATCH + "/shim.so"
subprocess.run(
    ["cc", "-shared", "-fPIC", "-o", shim, os.environ["DELTAFLOW_SOURCE"] + "/testing/faults/shim.c", "-ldl"],
    check=True,
)
cluster = Cluster("--threads", "1", "--memory", "256MiB", env={"LD_PRELOAD": shim, "FAULTS_SWITCHES": SCRATCH})
assert until(lambda: call(cluster.addr, "POST", "/v1/sql", "CREATE TABLE IF NOT EXISTS t (n int)")[0] == 200, 120)
cluster.kill("store-2", "store-0")
Path(cluster.dir, "store-0/clock").unlink(missing_ok=True)
Path(SCRATCH, "store-0").write_bytes(struct.pack("q56x", -3600))
time.sleep(10)
background(lambda: cluster.command("start", "store-0"))
lags_ms = []


def is_stamped():
    subprocess.run(
        [BIN, "node", "store-2", "--config", cluster.dir + "/cluster.toml", "--declare-lost"],
        capture_output=True,
        check=False,
    )
    sent = now_ms()
    status, answer = send(cluster.addr, "t", "n\n1\n", timeout=10)[:2]
    if status == 200:
        lags_ms.append(sent - answer["time"])
    return len(lags_ms) > 1


assert until(is_stamped, 180)
verdict(lags_ms[-1] > 5000, f"commit time is {lags_ms[-1]} ms behind")
