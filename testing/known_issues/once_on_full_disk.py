"""Sends scripts that have an identity while the disk is too full to record it. Only those that remove things may run.

It needs root, for a small file system, and ends by printing OK or BUG.
"""

import atexit
import os
import shutil
import subprocess

from rig import SCRATCH, Serve, call, must, verdict

disk = SCRATCH + "/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
server = Serve(data=disk + "/data")
must(server.addr, "CREATE TABLE a (n int); CREATE TABLE b (m int); CREATE TABLE spare (n int)")
with open(disk + "/ballast", "wb") as ballast:
    os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - (4 << 20))

EXPECTED = {
    "INSERT INTO a VALUES (1)": 503,
    "ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a; ALTER TABLE c RENAME TO b": 503,
    "DROP TABLE a; SELECT 1; CREATE TABLE a (n int)": 503,
    "SELECT n FROM a": 200,
    "SET statement_timeout = 0; DROP TABLE spare": 200,
}
seen = {
    script: call(server.addr, "POST", f"/v1/sql?once=tab-{number}", script)[0] for number, script in enumerate(EXPECTED)
}
verdict(seen != EXPECTED, seen)
