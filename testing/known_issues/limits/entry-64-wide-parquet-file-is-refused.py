"""`load` refuses a new, wide Parquet file while a load of an earlier release has not been matched with its file (K64).

Steps: the file has an ignored column in Brotli, which that release could not read. With CONTROL=1 there is no such load.
Expected: the file is loaded.
"""

import subprocess

import pyarrow
import pyarrow.parquet
from connectkit import CONTROL
from rig import BIN, SCRATCH, Serve, must, send, verdict

COLUMNS = "abcdefghi"
A = Serve().addr
must(A, f"CREATE TABLE t ({', '.join(name + ' int' for name in COLUMNS)})")
if not CONTROL:
    assert send(A, "t", "a\n0\n", producer="load-0123456789abcdef", sequence=1, timeout=120)[0] == 200
file = SCRATCH + "/t.parquet"
compression = {**dict.fromkeys(COLUMNS, "snappy"), "extra": "brotli"}
pyarrow.parquet.write_table(pyarrow.table({name: [1] for name in compression}), file, compression=compression)
command = [BIN, "load", "t", file, "--ignore-extra-columns", "--http", A]
load = subprocess.run(command, capture_output=True, text=True, timeout=120)
verdict("too many columns" in load.stderr, load.stderr + load.stdout)
