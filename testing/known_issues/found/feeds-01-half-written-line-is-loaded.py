"""`load` stores the last line of a file whose writer has paused within it.

Expected: the file is refused, or that line is left for the next run.
"""

import subprocess
from pathlib import Path

from rig import BIN, SCRATCH, Serve, must, verdict

A = Serve().addr
must(A, "CREATE TABLE scans (parcel int, status text)")
path = Path(SCRATCH, "scans.csv")
with path.open("w") as file:
    print("parcel,status\n1,shipped\n2,deliv", end="", file=file, flush=True)
    load = subprocess.run([BIN, "load", "scans", path, "--http", A], timeout=120)
    print("ered", file=file)
rows = must(A, "SELECT * FROM scans ORDER BY parcel")["rows"]
verdict([2, "deliv"] in rows, f"load ended with {load.returncode}, and the table has {rows}")
