"""A PostgreSQL source says that it is running, with no lag, if its server stops answering just as a published table is altered.

Promise (docs/reference/connectors.md): a PostgreSQL source is `starting` again while one query takes more than 15 s.

Steps: the PostgreSQL process that answers the source's checks is stopped by a signal. At once, a column is added upstream and a row is inserted.

Expected: the source is not `running` 30 s later.
Seen: it is `running` with `lag_bytes` 0 for as long as that process is stopped, although it lacks the row.
"""
from rig import *
from common import *

postgres, addr = Postgres(), Serve().addr
db = upstream(postgres)
db.execute("CREATE TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
must(addr, f"CREATE SOURCE s FROM POSTGRES ({server(postgres)}, publication = 'p')")
wait_until_running(addr, "s")
time.sleep(1.5)  # The lag is measured once a second, and the pause must begin between two measurements.
others = """SELECT pid FROM pg_stat_activity WHERE backend_type IN ('client backend', 'walsender')
    AND pid <> pg_backend_pid() AND pid NOT IN (SELECT active_pid FROM pg_replication_slots)"""
[(checker,)] = db.execute(others).fetchall()
os.kill(checker, signal.SIGSTOP)
atexit.register(os.kill, checker, signal.SIGCONT)
db.execute("ALTER TABLE t ADD c int; INSERT INTO t VALUES (1, 1)")
has_noticed = until(lambda: connector(addr, "s")["status"] != "running" or rows(addr, "SELECT id FROM t"), 30, 0.5)
source = connector(addr, "s")
verdict(not has_noticed, f"the source is {source['status']} with lag_bytes {source['lag_bytes']}, and has {len(rows(addr, 'SELECT id FROM t'))} of 1 rows")
