"""`deltaflow load` needs --again for a Parquet file that begins with over 2 GiB in one column.

The tutorial says that a file may have any size. Steps: load 2,200 rows of 1 MB from a Parquet file.
Expected: all are loaded. Seen: none is, since the command cannot tell whether the file was loaded before.
"""
import pyarrow, pyarrow.parquet
from rig import *

serve = Serve()
must(serve.addr, "CREATE TABLE t (p text)")
# The dictionary keeps the file small. Without its Arrow schema, the column is read as plain strings.
column = pyarrow.DictionaryArray.from_arrays([0] * 2_200, ["x" * 1_000_000])
pyarrow.parquet.write_table(pyarrow.table({"p": column}), SCRATCH + "/t.parquet", store_schema=False)
load = subprocess.run([BIN, "load", "t", SCRATCH + "/t.parquet", "--http", serve.addr], capture_output=True, text=True)
assert load.returncode == 0 or "--again" in load.stderr, load.stderr
verdict(load.returncode != 0, load.stdout + load.stderr)
