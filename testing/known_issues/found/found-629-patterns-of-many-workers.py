"""The regular expressions that many workers keep overrun a small budget.

Steps: under --memory 256MiB with 24 workers, a view matches 1,500 rows, each against a large pattern of its own.
Expected: the process stays within its budget. Seen: it takes about 20 MiB for each worker.
"""
from rig import *

server = Serve(memory="256MiB", workers=24)
must(server.addr, """CREATE TABLE t (id int PRIMARY KEY, note text, pattern text);
    CREATE MATERIALIZED VIEW v AS SELECT id FROM t WHERE note ~ pattern""")
must(server.addr, "INSERT INTO t SELECT n, 'abc1', '^.{1,255}.{1,255}c1|z' || n FROM generate_series(1, 1500) n")
must(server.addr, "SELECT count(*) FROM v")
is_over = until(lambda: server.watchdog.peak_mib > 256, 5)
verdict(is_over, f"the process took {server.watchdog.peak_mib} MiB of its 256")
