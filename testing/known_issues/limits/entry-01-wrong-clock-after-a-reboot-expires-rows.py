"""If `serve` starts after a reboot with a clock that is a day ahead, confirmed rows expire for good (K1).

Steps: the server is started with another boot id and a wrong clock, and then again with the right clock.
With CONTROL=1 the boot id stays.
Expected: the row, which has nearly all of its eight hours left, is there.
"""

import os
import struct
import subprocess
from pathlib import Path

from connectkit import CONTROL
from rig import SCRATCH, Serve, must, sql, verdict

shim = SCRATCH + "/shim.so"
subprocess.run(
    ["cc", "-shared", "-fPIC", "-o", shim, os.environ["DELTAFLOW_SOURCE"] + "/testing/faults/shim.c", "-ldl"],
    check=True,
)
server = Serve()
A = server.addr
must(
    A,
    """CREATE TABLE scans (at timestamptz NOT NULL) WITH (event_time = 'at', retention = '8 hours');
       CREATE TABLE other (n int); INSERT INTO scans VALUES (now())""",
)
server.kill()

if not CONTROL:
    boot_id = Path(SCRATCH, "boot_id")
    boot_id.write_text("00000000-0000-4000-8000-000000000001\n")
    reboot = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    server.command = ["unshare", "--mount", "sh", "-c", reboot, boot_id, *server.command]
Path(SCRATCH, "serve").write_bytes(struct.pack("q56x", 24 * 3600))
server.env.update(LD_PRELOAD=shim, FAULTS_SWITCHES=SCRATCH)
if server.start():
    sql(A, "INSERT INTO other VALUES (1)", 60)
server.kill()

del server.env["LD_PRELOAD"]
assert server.start(), server.tail()
rows = must(A, "TABLE scans")["rows"]
verdict(not rows, f"with the clock right again, the table has {len(rows)} of its 1 rows")
