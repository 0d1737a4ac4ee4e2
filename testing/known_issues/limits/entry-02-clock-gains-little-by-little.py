"""`serve` follows a clock that gains little by little, however far ahead that takes it (K2).

Steps: the clock gains a second every ten seconds, until it is eight ahead. With CONTROL=1 it stays right.
Expected: commit time is never over 5 s ahead. Seen: it is further ahead, so rows expire that much early.
"""

import os
import struct
import subprocess
import time
from pathlib import Path

from connectkit import CONTROL
from rig import SCRATCH, Serve, must, now_ms, until, verdict

shim = SCRATCH + "/shim.so"
subprocess.run(
    ["cc", "-shared", "-fPIC", "-o", shim, os.environ["DELTAFLOW_SOURCE"] + "/testing/faults/shim.c", "-ldl"],
    check=True,
)
switches = Path(SCRATCH, "serve")
switches.write_bytes(bytes(64))
server = Serve(env={"LD_PRELOAD": shim, "FAULTS_SWITCHES": SCRATCH})
must(server.addr, "CREATE TABLE scans (at timestamptz NOT NULL) WITH (event_time = 'at', retention = '1 hour')")
began = time.monotonic()
ahead_ms = []


def is_too_far_ahead():
    gained_s = 0 if CONTROL else min(8, int(time.monotonic() - began) // 10 + 1)
    with switches.open("r+b") as file:
        file.write(struct.pack("q", gained_s))
    ahead_ms.append(must(server.addr, "INSERT INTO scans VALUES (now())")["time"] - now_ms())
    return ahead_ms[-1] > 5500


verdict(until(is_too_far_ahead, 180, every=0.5), f"commit time was up to {max(ahead_ms)} ms ahead")
