"""`load` stores a spreadsheet's empty rows, which it saves as lines of separators, as rows of nulls (K17).

An ordinary file must load as a clean one does, or be refused with the cause. With CONTROL=1 the file has no such lines.
"""

import os
import subprocess

from rig import BIN, SCRATCH, Serve, must, verdict

A = Serve().addr
must(A, "CREATE TABLE parcels (id int, hub text, kg numeric(6,2))")
open(f"{SCRATCH}/parcels.csv", "w").write(
    "id,hub,kg\r\n1,Leeds,2.5\r\n2,York,4\r\n" + ("" if os.environ.get("CONTROL") else ",,\r\n,,\r\n")
)
loaded = subprocess.run([BIN, "load", "parcels", f"{SCRATCH}/parcels.csv", "--http", A], capture_output=True, text=True)
count = must(A, "SELECT count(*) FROM parcels")["rows"][0][0]
verdict(
    loaded.returncode == 0 and count != 2,
    f"load exited with {loaded.returncode}, and the table has {count} rows for 2 parcels",
)
