"""`deltaflow load` needs --again for a Parquet file that begins with over 2 GiB in one column, and has over eight others.

The tutorial says that a file may have any size. Steps: load 2,200 rows of 1 MB and ten columns from a Parquet file.
Expected: all are loaded. Seen: none is, since the command cannot tell whether the file was loaded without that column.
"""
import pyarrow, pyarrow.parquet
from rig import *

serve = Serve()
numbers = {name: range(2_200) for name in "abcdefghi"}
must(serve.addr, "CREATE TABLE t (p text, " + ", ".join(name + " bigint" for name in numbers) + ")")
# The dictionary keeps the file small. Without its Arrow schema, the column is read as plain strings.
column = pyarrow.DictionaryArray.from_arrays([0] * 2_200, ["x" * 1_000_000])
pyarrow.parquet.write_table(pyarrow.table({"p": column, **numbers}), SCRATCH + "/t.parquet", store_schema=False)
load = subprocess.run([BIN, "load", "t", SCRATCH + "/t.parquet", "--http", serve.addr], capture_output=True, text=True)
assert load.returncode == 0 or "--again" in load.stderr, load.stderr
verdict(load.returncode != 0, load.stdout + load.stderr)
