"""Adding --null after `load` has stopped, as the manual advises, succeeds and leaves the marker as text in the earlier
rows.

Promise: P125, "A value in a file, batch or record is read as its writer meant it, or refused with the cause".
docs/guides/files.md: "Fix the row, or add the option that it needs, and run the command again: it resumes".

Steps: a CSV file of 30,000 rows writes nulls as NA, as R does. The text column has some from the start, and the integer
column has its first in row 25,001. `load` stops there. The user adds `--null NA` and runs it again. With CONTROL=1 the
first run has the option too.

Expected: no row has the text NA, or else the second run fails or warns that the rows already loaded were read without
the option.
Seen: "10,000 rows loaded, 20,000 loaded before, 0 refused" and exit status 0. The first 20,000 rows have the text 'NA'
and the others null.

Cause: after a conflict, `Loader::offer` in crates/client/src/load/mod.rs offers the batch with each of
`BatchQuery::former_paths`, and takes a match without `null` as "loaded before". That is sound for --date-order and
--epoch-unit, without which a doubtful value is refused, but without --null the marker is accepted in a text column, as
another value.
"""

import os

from clientskit import load, write
from rig import SCRATCH, Serve, must, say, verdict

server = Serve()
A = server.addr
must(A, "CREATE TABLE parcels (id int, note text, kg int)")
file = write(
    SCRATCH + "/parcels.csv",
    "id,note,kg\n"
    + "".join(f"{n},{'NA' if n % 2 else 'fragile'},{'NA' if n == 25_000 else 1}\n" for n in range(30_000)),
)
if not os.environ.get("CONTROL"):
    say(load(A, "parcels", file))
status, said = load(A, "parcels", file, "--null", "NA")
say(status, said)
notes = dict(must(A, "SELECT note, count(*) FROM parcels GROUP BY note")["rows"])
verdict(
    "NA" in notes and status == 0 and "null" not in said.lower(),
    f"`load --null NA` exited with {status}, and the notes are {notes}",
)
