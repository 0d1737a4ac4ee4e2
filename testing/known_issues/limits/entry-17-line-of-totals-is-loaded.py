"""`load` stores a spreadsheet's line of totals as a row, if it fits the columns (K17).

Expected: the file is refused, or the sum is that of the hubs.
"""

import subprocess
from pathlib import Path

from rig import BIN, SCRATCH, Serve, must, verdict

A = Serve().addr
must(A, "CREATE TABLE hubs (hub text, parcels int)")
file = Path(SCRATCH, "hubs.csv")
file.write_text("hub,parcels\nLeeds,10\nYork,20\nHull,30\nTotal,60\n")
load = subprocess.run([BIN, "load", "hubs", file, "--http", A], timeout=120)
[[total]] = must(A, "SELECT sum(parcels)::int FROM hubs")["rows"]
verdict(total == 120, f"load ended with {load.returncode}, and the hubs' 60 parcels sum to {total}")
