"""`deltaflow load` takes a Parquet file for another if it has many columns, one cannot be read, and one has been renamed.

The command's help says that no row is loaded twice. Steps: load a file of ten columns, ignoring one that is compressed in a
way that the command cannot read. Rename a column of the table, and load the file again.
Expected: the table has the file's 3 rows. Seen: it has 6.
"""
import pyarrow, pyarrow.parquet
from rig import *

addr = Serve().addr
must(addr, "CREATE TABLE t (a bigint, b bigint)")
compression = {name: "none" for name in "abcdefghi"} | {"extra": "brotli"}
pyarrow.parquet.write_table(pyarrow.table({name: [1, 2, 3] for name in compression}), SCRATCH + "/t.parquet", compression=compression)
load = [BIN, "load", "t", SCRATCH + "/t.parquet", "--http", addr, "--ignore-extra-columns"]
subprocess.run(load, check=True)
must(addr, "ALTER TABLE t RENAME a TO z")
subprocess.run(load)
[[count]] = must(addr, "SELECT count(*) FROM t")["rows"]
verdict(count != 3, f"the table has {count} rows, and the file has 3")
