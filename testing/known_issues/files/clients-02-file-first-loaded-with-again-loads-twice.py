"""A file whose first load was with --again is loaded once more by the next plain load of its folder.

Promises: P173, "Loading a folder again loads only its new files"; P17, "`deltaflow load` ... remembers a file for as
long as its table may have its rows". docs/guides/files.md: "It was loaded before. It passes over the file."

Steps: a folder gains a file each day, and is loaded each day. On Tuesday the table is emptied with DELETE and the
folder is loaded with --again, as it then must be. On Wednesday it is loaded as usual. With CONTROL=1 Tuesday's load is
a plain one, with no DELETE.

Expected: each file's rows are in the table once.
Seen: Tuesday's rows are there twice. Wednesday's command says "rows loaded" of that file, and exits with 0.

Cause: --again sends a file under a producer with a label, so the name without a label stays unused. `mark_or_find` in
crates/client/src/load/copies.rs does leave the file's `again_mark`, but `FileNamer::name` in naming.rs asks about it
only if several files of the command are equal, and only to choose their numbers. The manual itself sends users to
--again for new files in three places.
"""

import os

from clientskit import load, write
from rig import SCRATCH, Serve, must, say, verdict

server = Serve()
A = server.addr
folder = SCRATCH + "/exports"
must(A, "CREATE TABLE scans (day text, parcel int)")


def arrive(day):
    return write(f"{folder}/{day}.csv", "day,parcel\n" + "".join(f"{day},{n}\n" for n in range(100)))


arrive("1-monday")
assert load(A, "scans", folder)[0] == 0
arrive("2-tuesday")
if os.environ.get("CONTROL"):
    assert load(A, "scans", folder)[0] == 0
else:
    must(A, "DELETE FROM scans")
    assert load(A, "scans", folder, "--again")[0] == 0


def counts():
    return dict(must(A, "SELECT day, count(*) FROM scans GROUP BY day ORDER BY day")["rows"])


assert counts() == {"1-monday": 100, "2-tuesday": 100}
arrive("3-wednesday")
status, said = load(A, "scans", folder)
say(status, said)
verdict(
    max(counts().values()) > 100,
    f"each file has 100 rows, the last load exited with {status}, and the table has {counts()}",
)
