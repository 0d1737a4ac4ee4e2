"""A file that is reached through a symbolic link to its partition gets null in the partition's column, and is loaded a
second time.

Promises: P17, `load` "remembers a file for as long as its table may have its rows"; P125. docs/guides/files.md: "A
folder such as `region=north`, anywhere in a file's path, fills the column".

Steps: `exports/day=2027-01-08/part-0.csv` is loaded with its folder. `latest` is a link to that partition, and is
loaded next. With CONTROL=1 the partition's own path is loaded in place of the link.

Expected: "this file was loaded before". It is the very same file, with the same real path and time of modification.
Seen: exit status 0, and each row a second time with a null day. If `latest` lies inside `exports`, one command does
both.

Cause: `LoadInput::partition_values` in crates/client/src/load/inputs.rs does not resolve links, though `identity` does.
With no partitions `FileNamer::choose` in naming.rs has only one name to consider, and never asks about the file's mark.
"""

import os

from clientskit import load, write
from rig import SCRATCH, Serve, must, say, verdict

server = Serve()
A = server.addr
must(A, "CREATE TABLE scans (parcel int, day date)")
partition = SCRATCH + "/exports/day=2027-01-08"
write(partition + "/part-0.csv", "parcel\n" + "".join(f"{n}\n" for n in range(100)))
os.symlink(partition, SCRATCH + "/latest")
assert load(A, "scans", SCRATCH + "/exports")[0] == 0
say(load(A, "scans", partition if os.environ.get("CONTROL") else SCRATCH + "/latest"))
days = dict(must(A, "SELECT day, count(*) FROM scans GROUP BY day")["rows"])
verdict(days != {"2027-01-08": 100}, f"the one file has 100 rows, and the table has {days}")
