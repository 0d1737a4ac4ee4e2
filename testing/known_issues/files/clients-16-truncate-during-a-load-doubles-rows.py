"""If a table is truncated while `load` runs, the load succeeds with a part of the file, and the next run repeats that
part.

Promise: P17, "`deltaflow load` may be stopped anywhere and run again without loading a row twice, and remembers a file
for as long as its table may have its rows".

Steps: a file of 60,000 rows is loaded. After its first batch the table is truncated, as CHANGELOG.md advises for rows
that were misread. The load ends, and is run again to fill the table. With CONTROL=1 the truncation comes after the
first run has ended.

Expected: each row once. The first run may fail, or the second may pass over what the table has.
Seen: both runs exit with 0, and 40,000 rows are in the table twice.

Cause: `run` in crates/client/src/load/mod.rs reads the table's origin once, and names files by it, but posts each batch
to the table's name. So later batches reach the new table under the old table's names, which the next run does not look
for. `DROP` and `CREATE`, or an exchange of names, should do the same.
"""

import os

from clientskit import Proxy, load, write
from rig import SCRATCH, Serve, must, say, verdict

server = Serve()
A = server.addr
must(A, "CREATE TABLE scans (parcel int)")
file = write(SCRATCH + "/scans.csv", "parcel\n" + "".join(f"{n}\n" for n in range(60_000)))
posts = []


def before_request(data):
    # The proxy changes nothing. It only lets the truncation come between the first batch and the second.
    if data.startswith(b"POST /v1/tables/") and b"text/csv" in data[:1000]:
        posts.append(1)
        if len(posts) == 2 and not os.environ.get("CONTROL"):
            must(A, "TRUNCATE scans")


say(load(Proxy(A, before_request).addr, "scans", file))
if os.environ.get("CONTROL"):
    must(A, "TRUNCATE scans")
say(load(A, "scans", file))
rows, distinct = must(A, "SELECT count(*), count(DISTINCT parcel) FROM scans")["rows"][0]
verdict(rows != distinct, f"the table has {rows} rows of {distinct} parcels")
