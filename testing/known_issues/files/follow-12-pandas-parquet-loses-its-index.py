"""`load` stores nulls for the index of a pandas frame, if its values happen to be evenly spaced.

Promise P125 (docs/guides/files.md): a value in a file is read as its writer meant it, or refused with the cause.

Steps: pandas writes `frame.set_index("hub").to_parquet(...)`, where the hubs are 1, 2 and 3. With CONTROL=1 they are 1,
2 and 4.

Expected: the hubs are loaded, as they are in the control and as pandas reads them back. Or the file is refused.
Seen: `load` exits with 0, and `hub` is null in every row.

Cause (read): pandas keeps an index that is a range only in the file's metadata, as its name, start and step. `load`
does not read that.
"""

import subprocess

from followkit import CONTROL, TOOLS, load
from rig import SCRATCH, Serve, must, verdict

hubs = [1, 2, 4] if CONTROL else [1, 2, 3]
path = SCRATCH + "/totals.parquet"
subprocess.run(
    [
        TOOLS + "/frames/bin/python",
        "-c",
        f"""
import pandas
pandas.DataFrame({{"hub": {hubs}, "kg": [10, 20, 30]}}).set_index("hub").to_parquet({path!r})
assert list(pandas.read_parquet({path!r}).index) == {hubs}""",
    ],
    check=True,
)
A = Serve().addr
must(A, "CREATE TABLE totals (hub int, kg int)")
said = load(A, "totals", path)
stored = must(A, "SELECT * FROM totals ORDER BY kg")["rows"]
verdict(stored and [hub for hub, _ in stored] != hubs, f"the table has {stored}; load said {said}")
