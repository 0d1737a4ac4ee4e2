"""Large transactions that repeat the wide rows of a table without a key overrun a budget of 256 MiB.

Promise 7. Steps: under --memory 256MiB, six sessions each insert the same 120 rows of 100 kB five times.
Expected: at most 281 MiB resident. Seen: about 300 MiB in two runs of six, and 232 to 273 MiB in the others.
"""
import contextlib, psycopg
from rig import *

serve = Serve(memory="256MiB")
must(serve.addr, "CREATE TABLE t (k bigint, s text); CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(length(s)) FROM t")


def load():
    session = psycopg.connect(serve.dsn)
    for _ in range(5):
        with contextlib.suppress(psycopg.Error), session.transaction():
            session.execute("INSERT INTO t SELECT n, n || repeat(repeat('x', 100), 1000) FROM generate_series(1, 120) n")
            time.sleep(1)
        time.sleep(0.3)


for client in [background(load) for _ in range(6)]: client.join()
must(serve.addr, "SELECT * FROM v")
peak_mib = memory_mib(serve.process.pid, "VmHWM")
verdict(peak_mib > 281, f"the peak was {peak_mib} MiB under --memory 256MiB")
