"""`insert_frame` drops a pandas frame's named index in silence, so the table's column of that name is null.

Promise: P199, "Python's `insert_frame` sends pandas, Polars and Arrow frames ... and neither library sends a value that
would be lost".

Steps: `frame.groupby("hub").sum()` has `hub` as its index. It is inserted into a table with the columns `hub` and `kg`.
With CONTROL=1 `reset_index()` comes first. It needs pandas, which it takes from the tools' environment `frames`.

Expected: ("Leeds", 4) and ("York", 2), as pandas' `to_sql` and `to_parquet` give, or an error.
Seen: a receipt for both rows, and null for each hub. Neither the README nor the docstring mentions the index.

Cause: `preserve_index=False` in `Producer.insert_frame`, in clients/python/deltaflow/producer.py, also drops an index
that has a name.
"""

import os
import subprocess

from rig import Serve, must, verdict

server = Serve()
A = server.addr
must(A, "CREATE TABLE weights (hub text, kg int)")
program = """
import os, sys, pandas
from deltaflow import Client, Producer
totals = pandas.DataFrame({"hub": ["Leeds", "York", "Leeds"], "kg": [1, 2, 3]}).groupby("hub").sum()
producer = Producer(Client(sys.argv[1]))
try: print(producer.insert_frame("weights", totals.reset_index() if os.environ.get("CONTROL") else totals))
except Exception as error: print("refused:", error)
"""
python = os.environ.get("XDG_CACHE_HOME", os.path.expanduser("~/.cache")) + "/deltaflow/tools/frames/bin/python"
subprocess.run(
    [python, "-c", program, "http://" + A],
    check=True,
    env={**os.environ, "PYTHONPATH": os.environ["DELTAFLOW_SOURCE"] + "/clients/python"},
)
stored = must(A, "SELECT hub, kg FROM weights ORDER BY kg")["rows"]
verdict(stored not in ([], [["York", 2], ["Leeds", 4]]), f"stored: {stored}")
