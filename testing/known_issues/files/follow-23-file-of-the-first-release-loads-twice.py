"""After an upgrade from 0.1.0, a Parquet file that was loaded with `--ignore-extra-columns` is loaded a second time.

Promises P17 and P173 (docs/guides/files.md): `load` passes over a file that "was loaded before". P114: this release
opens the folders of 0.1.0. The changelog's steps for this upgrade do not mention such files.

Steps: 0.1.0 loads a folder with one Parquet file that has an extra column. The engine is upgraded, the folder gains a
file, and the same command runs again. With CONTROL=1 the files have no extra column.

Expected: only the new file is loaded.
Seen: both are, with exit status 0.

Cause (read): 0.1.0 named such a file by the columns that the table has. `FileNamer::choose` in
crates/client/src/load/naming.rs tries that name only for a file that cannot be read whole.
"""

import os

import pyarrow
import pyarrow.parquet
import rig
from followkit import CONTROL, load
from rig import BIN, SCRATCH, Serve, must, verdict

OLD = rig.BIN = os.environ["DELTAFLOW_0_1"]
folder = SCRATCH + "/exports"
os.makedirs(folder)


def export(day):
    return pyarrow.parquet.write_table(
        pyarrow.table({"day": [day] * 3, **({} if CONTROL else {"note": ["a", "b", "c"]})}), f"{folder}/{day}.parquet"
    )


server = Serve()
A = server.addr
must(A, "CREATE TABLE scans (day bigint)")
export(1)
assert load(A, "scans", folder, "--ignore-extra-columns", program=OLD)[0] == 0
server.kill()
server.command[0] = BIN
assert server.start(), server.tail()
export(2)
said = load(A, "scans", folder, "--ignore-extra-columns")
counts = must(A, "SELECT day::int, count(*) FROM scans GROUP BY 1 ORDER BY 1")["rows"]
verdict(
    counts[0] != [1, 3],
    f"each file has 3 rows, and the table has these for each day: {counts}; load exited with {said[0]}",
)
