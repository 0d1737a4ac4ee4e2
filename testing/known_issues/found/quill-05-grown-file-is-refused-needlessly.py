"""`load` refuses a folder's only file once it has grown, if another folder was loaded into the table since.

Expected: it is loaded, since the two folders share no key.
"""

import subprocess
from pathlib import Path

from rig import BIN, SCRATCH, Serve, must, verdict

A = Serve().addr
must(A, "CREATE TABLE parcels (id int PRIMARY KEY)")
codes = []
for name, rows in ("north", "1\n"), ("south", "10\n"), ("north", "1\n2\n"):
    folder = Path(SCRATCH, name)
    folder.mkdir(exist_ok=True)
    (folder / "parcels.csv").write_text("id\n" + rows)
    codes.append(subprocess.run([BIN, "load", "parcels", folder, "--http", A], timeout=120).returncode)
assert codes[:2] == [0, 0]
verdict(codes[2] != 0, f"the last load ended with {codes[2]}")
