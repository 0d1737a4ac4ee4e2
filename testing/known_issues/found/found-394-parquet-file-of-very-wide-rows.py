"""`deltaflow load` cannot load a Parquet file of very wide rows.

The tutorial says that a file may have any size. Steps: under --memory 512MiB, load 1,000 rows of 40 kB from a Parquet file.
Expected: all are loaded. Seen: none is, since the command sends at least 1,000 rows at a time whatever their size, and gets 413.
"""
import pyarrow, pyarrow.parquet
from rig import *

serve = Serve(memory="512MiB")
must(serve.addr, "CREATE TABLE t (p text)")
pyarrow.parquet.write_table(pyarrow.table({"p": [os.urandom(20_000).hex() for _ in range(1_000)]}), SCRATCH + "/t.parquet")
load = subprocess.run([BIN, "load", "t", SCRATCH + "/t.parquet", "--http", serve.addr], capture_output=True, text=True)
assert load.returncode == 0 or "413" in load.stderr, load.stderr
verdict(load.returncode != 0, load.stdout + load.stderr)
