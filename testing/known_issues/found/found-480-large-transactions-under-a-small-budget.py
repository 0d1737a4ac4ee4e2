"""Large transactions overrun a budget of 256 MiB.

Promise 7. Steps: under --memory 256MiB, six sessions each insert 60 MB in a transaction, and then all commit.
Expected: those that do not fit are refused, within 281 MiB. Seen: three are kept, and the process takes 310 MiB or more.
"""
import contextlib, psycopg
from rig import *

serve = Serve(memory="256MiB")
must(serve.addr, "CREATE TABLE notes (s text)")
sessions = [psycopg.connect(serve.dsn) for _ in range(6)]
for session in sessions:
    with contextlib.suppress(psycopg.Error):
        session.execute("INSERT INTO notes SELECT n || repeat(repeat('x', 100), 1000) FROM generate_series(1, 600) n")


def commit(session):
    with contextlib.suppress(psycopg.Error): session.commit()


for client in [background(commit, session) for session in sessions]: client.join()
verdict(serve.watchdog.peak_mib > 281, f"the peak was {serve.watchdog.peak_mib} MiB under --memory 256MiB")
