"""A partitioned folder is loaded twice if a folder above it, which fills no column, has `=` in its name and changes.

Promises: P173, "a copy of an older file is named and not loaded without `--again`"; P17. docs/guides/files.md: "`load`
recognizes a file by its first 20,000 rows (or 8 MiB), and by its partition if that fills a column", and --skip-copies
"takes a file that has the content of one loaded before for that file, even if it has been moved or written anew".

Steps: the table has a column `region`, and none called `export_date`. `export_date=2027-01-08/region=north/part-0.csv`
is loaded. It is then moved to `export_date=2027-01-09/` in one case, and out to `archive/` in the other, and loaded
with and without --skip-copies. With CONTROL=1 the outer folders have `-` in place of `=`.

Expected: the file is passed over, or is named as a copy. The table keeps 100 rows.
Seen: it is loaded again, with exit status 0, also under --skip-copies.

Cause: `FileNamer::choose` in crates/client/src/load/naming.rs hashes `place.partitions`, which has every `name=value`
of the absolute path, as soon as one of them fills a column. Only that hash and the one with no partitions are asked
about.
"""

import os

from clientskit import load, write
from rig import SCRATCH, Serve, must, say, verdict

server = Serve()
A = server.addr
sign = "-" if os.environ.get("CONTROL") else "="
seen = {}
for table, target, flags in [("a", f"export_date{sign}2027-01-09", ["--skip-copies"]), ("b", "archive", [])]:
    must(A, f"CREATE TABLE {table} (parcel int, region text)")
    first, second = f"{SCRATCH}/{table}/export_date{sign}2027-01-08", f"{SCRATCH}/{table}/{target}"
    write(first + "/region=north/part-0.csv", "parcel\n" + "".join(f"{n}\n" for n in range(100)))
    assert load(A, table, first)[0] == 0
    os.rename(first, second)
    say(load(A, table, second, *flags))
    seen[" ".join([target, *flags])] = must(A, f"SELECT count(*) FROM {table} WHERE region = 'north'")["rows"][0][0]
verdict(max(seen.values()) > 100, f"the file has 100 rows; after the move and a second load the table has {seen}")
