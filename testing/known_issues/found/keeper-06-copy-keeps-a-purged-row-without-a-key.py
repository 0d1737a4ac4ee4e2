"""In a table without a key, a row that is marked and then purged stays in the copy from before an outage.

Steps: the log is copied as a start after an outage copies it. With CONTROL=1 the table has a key.
Expected: the copy has only the other row.
"""

import shutil
from pathlib import Path

from connectkit import CONTROL
from rig import SCRATCH, Serve, must, now_ms, until, verdict

server = Serve()
A = server.addr
must(A, f"CREATE TABLE t (name text {'PRIMARY KEY' if CONTROL else ''}, is_marked boolean)")
copy = Path(server.dir, "before-outage", str(now_ms()))
must(A, "INSERT INTO t VALUES ('kept', false), ('purged', false)")
server.kill()
for folder in Path(server.dir).iterdir():
    if folder.name in ("ticks", "segments", "snapshots", "tables"):
        shutil.copytree(folder, copy / folder.name)

assert server.start(), server.tail()
must(A, "UPDATE t SET is_marked = true WHERE name = 'purged'")
must(A, "PURGE FROM t WHERE is_marked")
assert until((copy / "purging").exists, 60)
assert until(lambda: not (copy / "purging").exists(), 330)
server.kill()

names = must(Serve(data=str(copy.rename(SCRATCH + "/copy"))).addr, "SELECT name FROM t ORDER BY name")["rows"]
verdict(names != [["kept"]], f"the copy has {names}")
