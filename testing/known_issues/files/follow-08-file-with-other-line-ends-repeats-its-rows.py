"""A CSV file that is mended as `load` advises repeats its first rows, if the editor changes its line ends.

Promise P17 (docs/guides/files.md): "Fix the row ... and run the command again: it resumes, and loads no row twice." A
file is recognized "by its first 20,000 rows".

Steps: a file of 30,000 rows with CRLF stops at row 25,001. The row is mended with Python's `read_text` and
`write_text`, which turn CRLF into LF, as many editors do. No value of the first 20,000 rows changes. With CONTROL=1 the
file has LF from the start.

Expected: 30,000 rows, or a refusal.
Seen: the second load exits with 0, and the table has 50,000 rows.

Cause (read): `FileNamer::choose` in crates/client/src/load/naming.rs hashes the bytes of the first batch, and not its
rows. clients-21 is the same for Parquet. K18 is about rows that were edited, and these were not.
"""

import pathlib

from followkit import CONTROL, load, write
from rig import SCRATCH, Serve, must, say, verdict

A = Serve().addr
must(A, "CREATE TABLE parcels (id int, kg int)")
lines = ["id,kg"] + [f"{id},{'heavy' if id == 25_000 else 5}" for id in range(30_000)]
path = pathlib.Path(write(SCRATCH + "/parcels.csv", "".join(line + ("\n" if CONTROL else "\r\n") for line in lines)))
first = load(A, "parcels", path)
say(first)
assert first[0] != 0
path.write_text(path.read_text().replace("heavy", "50"))
second = load(A, "parcels", path)
count, distinct = must(A, "SELECT count(*), count(DISTINCT id) FROM parcels")["rows"][0]
verdict(count != distinct, f"the file has 30000 rows and the table {count}; the second load said {second}")
