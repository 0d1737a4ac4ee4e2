"""`load` repeats a file's rows once one of its first rows is edited, or once a short file has grown (K18).

Promise (docs/reference/commands.md): "no row is loaded twice". The folder is loaded again after one file has changed.
Its new rows must be loaded or the command must fail, and no row may be there twice. With CONTROL=1 the new row comes in
a new file.
"""

import os
import subprocess

from rig import BIN, SCRATCH, Serve, must, verdict

A = Serve().addr
must(A, "CREATE TABLE scans (id int, hub text)")
folder = f"{SCRATCH}/scans"
os.mkdir(folder)


def load():
    return subprocess.run([BIN, "load", "scans", folder, "--http", A], capture_output=True, text=True)


open(f"{folder}/monday.csv", "w").write("id,hub\n1,Leeds\n2,York\n")
assert load().returncode == 0
if os.environ.get("CONTROL"):
    open(f"{folder}/tuesday.csv", "w").write("id,hub\n3,Hull\n")
else:
    open(f"{folder}/monday.csv", "a").write("3,Hull\n")
again = load()
ids = sorted(row[0] for row in must(A, "SELECT id FROM scans")["rows"])
verdict(
    ids != [1, 2, 3] and (again.returncode == 0 or ids != [1, 2]),
    f"load exited with {again.returncode}, and the table has the ids {ids}",
)
