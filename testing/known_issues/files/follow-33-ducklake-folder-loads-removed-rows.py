"""The folder of a DuckLake table, or one with Databricks' commit files, is loaded with the rows that were removed.

Promises P169 and P125 (docs/guides/files.md, Folders): a table format's folder "is refused, because its folder also
holds rows that were deleted or never committed". The guide names four formats, and not these two.

Steps: a table of 1,000 parcels was emptied and filled again, so its folder has an old file and a current one. The first
folder is laid out as DuckLake of DuckDB 1.5.5 leaves it. The second follows the description of Databricks' commit
protocol, whose `_committed_` file lists the old file as removed. With CONTROL=1 the old file has been cleaned up.

Expected: 1,000 rows, or a refusal.
Seen: both loads exit with 0, and each table has 2,000 rows.

Cause (read): `check_not_table_log` in crates/client/src/load/layouts.rs knows neither `ducklake-*.parquet` nor
`_committed_*`.
"""

import json
import os

import pyarrow
import pyarrow.parquet
from followkit import CONTROL, load, write
from rig import SCRATCH, Serve, must, verdict

A = Serve().addr
wrong = {}
layouts = {
    "ducklake": [
        "ducklake-01a2f86a-6432-740a-b6c6-2851cd7f4e98.parquet",
        "ducklake-01a2f86a-647f-7165-8327-09e1c10ef0bc.parquet",
    ],
    "databricks": ["part-00000-tid-11-c000.snappy.parquet", "part-00000-tid-22-c000.snappy.parquet"],
}
write(
    SCRATCH + "/databricks/_committed_22",
    json.dumps({"added": layouts["databricks"][1:], "removed": layouts["databricks"][:1]}),
)
for name, files in layouts.items():
    os.makedirs(f"{SCRATCH}/{name}", exist_ok=True)
    for kg, file in list(enumerate(files, 1))[CONTROL:]:
        pyarrow.parquet.write_table(pyarrow.table({"id": range(1000), "kg": [kg] * 1000}), f"{SCRATCH}/{name}/{file}")
    must(A, f"CREATE TABLE {name} (id int, kg int)")
    status, _ = load(A, name, f"{SCRATCH}/{name}")
    count, removed = must(A, f"SELECT count(*), count(*) FILTER (WHERE kg = 1) FROM {name}")["rows"][0]
    if removed:
        wrong[name] = f"exit status {status}, {count} rows"
verdict(wrong, f"folders of 1000 current rows that loaded removed ones too: {wrong}")
