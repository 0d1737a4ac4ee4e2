"""Fills the disk under two absent sinks of final windows, and starts the server again on it.

The log must give up their rows and take input again, and both sinks must say what they lack, although one has never written.
It needs root, for a small file system, and ends by printing OK or BUG.
"""

import atexit
import os
import shutil
import subprocess
from pathlib import Path

from connectkit import connector, login
from rig import SCRATCH, Postgres, Serve, must, send, until, verdict

ROWS = 40
PAD_BYTES = 1 << 19
# The disk refuses rows below 33 MiB, so it needs most of the 20 MiB that are held.
FREE_BYTES = 20 << 20

disk = SCRATCH + "/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk], check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
postgres = Postgres()
server = Serve(data=disk + "/data")
addr = server.addr
WINDOWS = "SELECT window_start, count(*) FROM TUMBLE(scans, at, '1 second') GROUP BY window_start, window_end EMIT FINAL"
must(
    addr,
    f"""CREATE TABLE scans (pad text, at timestamptz DEFAULT now())
        WITH (append_only = true, event_time = 'at', lateness = '10 seconds', retention = '16 seconds');
    CREATE MATERIALIZED VIEW older AS {WINDOWS}; CREATE MATERIALIZED VIEW newer AS {WINDOWS};
    CREATE SINK has_written FROM older INTO POSTGRES ({login(postgres)})""",
)
assert until(lambda: connector(addr, "has_written")["complete"], 60)
must(
    addr,
    f"""ALTER SINK has_written PAUSE;
    CREATE SINK never_wrote FROM newer INTO POSTGRES ({login(postgres)}); ALTER SINK never_wrote PAUSE""",
)
SINKS = ["has_written", "never_wrote"]
assert until(lambda: all(connector(addr, sink)["status"] == "paused" for sink in SINKS), 60)


def scan():
    return send(addr, "scans", "pad\n" + os.urandom(PAD_BYTES).hex() + "\n")[0]


def is_held(rows):
    """Whether the table's files take the room of that many rows. Compression only undoes the hexadecimal digits."""
    try:
        return sum(file.stat().st_size for file in Path(server.dir, "tables").glob("*/*")) >= rows * PAD_BYTES
    except FileNotFoundError:
        return is_held(rows)


def fill():
    """Takes whatever room the server has freed meanwhile."""
    spare = shutil.disk_usage(disk).free - FREE_BYTES
    with open(disk + "/ballast", "ab") as ballast:
        ballast.write(bytes(max(spare, 0)))


def has_given_up():
    fill()
    return "gives up" in server.tail(1000)


assert all(scan() == 200 for _ in range(ROWS))
assert until(lambda: is_held(ROWS) and must(addr, "SELECT count(*) FROM scans")["rows"] == [[0]], 90)
server.kill()
fill()
# It is not ready for as long as it takes no input.
server.start(wait=0)
assert until(has_given_up, 120), server.tail()
resumed = until(lambda: not is_held(1), 180) and until(lambda: scan() == 200, 30)

must(addr, "; ".join(f"ALTER SINK {sink} RESUME" for sink in SINKS))
stopped = until(lambda: all("the sink lacks" in (connector(addr, sink)["error"] or "") for sink in SINKS), 60)
verdict(not (resumed and stopped), (resumed, [connector(addr, sink)["error"] for sink in SINKS]))
