"""The replay of many large transactions now and then overruns a budget of 256 MiB by a few MiB.

Promise 7. Steps: under --memory 256MiB, six sessions each commit 120 rows of 100 kB five times. The process is killed and started again.
Expected: at most 281 MiB resident. Seen: 284 MiB in two runs of five, and 193 to 278 MiB in the others.
"""
import itertools, psycopg
from rig import *

serve = Serve(memory="256MiB")
must(serve.addr, "CREATE TABLE t (k bigint, s text); CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(length(s)) FROM t")
firsts = itertools.count(step=1000)


def load():
    session = psycopg.connect(serve.dsn)
    for _ in range(5):
        try:
            session.execute(f"INSERT INTO t SELECT n + {next(firsts)}, n || repeat(repeat('x', 100), 1000) FROM generate_series(1, 120) n")
            time.sleep(1)
            session.commit()
        except psycopg.Error:
            session.rollback()
            time.sleep(0.3)


for client in [background(load) for _ in range(6)]: client.join()
time.sleep(3)
serve.kill()
assert serve.start()
must(serve.addr, "SELECT * FROM v")
time.sleep(2)
peak_mib = memory_mib(serve.process.pid, "VmHWM")
verdict(peak_mib > 281, f"the replay peaked at {peak_mib} MiB under --memory 256MiB")
