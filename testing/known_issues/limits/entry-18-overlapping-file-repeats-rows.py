"""`load` repeats rows if a new file shares only a small part of an older one (K18).

Steps: Tuesday's export begins with ten from the middle of Monday's thousand rows.
Expected: the second file is refused, or each row is there once.
"""

import subprocess
from pathlib import Path

from rig import BIN, SCRATCH, Serve, must, verdict

A = Serve().addr
must(A, "CREATE TABLE scans (id int, label text)")


def load(name, ids):
    file = Path(SCRATCH, name)
    file.write_text("id,label\n" + "".join(f"{n},parcel {n}\n" for n in ids))
    return subprocess.run([BIN, "load", "scans", file, "--http", A], timeout=120).returncode


assert load("monday.csv", range(1000)) == 0
code = load("tuesday.csv", [*range(500, 510), *range(1000, 2000)])
[[repeats]] = must(A, "SELECT (count(*) - count(DISTINCT id))::int FROM scans")["rows"]
verdict(repeats > 0, f"the second load ended with {code}, and {repeats} rows are there twice")
