"""With a synchronous standby upstream, a PostgreSQL source applies half of a transaction that reloads a partition.

Promise P117 (docs/guides/postgres.md, "What a source promises", 1): "At every commit time, all of a source's tables
together equal the publication just after one transaction."

Steps: PostgreSQL has a synchronous standby that is 10 ms away, as one in another zone or city is. A partitioned table
is published as one. One transaction after another truncates a partition and loads its 100 rows again, so the table has
200 rows at every commit. There is no fault. With CONTROL=1 the standby is asynchronous.

Expected: a view of count(*) is always 200.
Seen: it says 300, for up to 3 s after each such transaction. The rows of both loads are in the table together. With
DELAY=0.005 it happened in 5 loads of 5, with 0.003 in 3, and with 0.001 in none.

Cause (read, and fits the control): the stream does not carry the truncation of a partition, so the source reads
PostgreSQL's catalog after it has received a transaction, and takes that read to show what the transaction did
(`commit_received` and `check_upstream` in crates/connectors/src/postgres/source/stream.rs, and the invariant of
identity.rs). But PostgreSQL streams a commit once it is flushed, and shows it to other sessions only once the standby
has confirmed it. The query of `publication::describe` takes its snapshot in between, and finds the old catalog.
Whatever else only the catalog shows, such as a detached partition or `ALTER COLUMN ... USING`, has the same gap.
"""

import atexit
import glob
import os
import shutil
import subprocess
import time

from connectkit import CONTROL, connector, login, rows_or_none, session, slow_link
from rig import SCRATCH, Postgres, Serve, must, say, until, verdict, view

primary = Postgres()
db = session(primary)
db.execute("""CREATE TABLE stock (region int, item int, load int) PARTITION BY LIST (region);
              CREATE TABLE stock_1 PARTITION OF stock FOR VALUES IN (1); CREATE TABLE stock_2 PARTITION OF stock FOR VALUES IN (2);
              INSERT INTO stock SELECT region, item, 0 FROM generate_series(1, 2) region, generate_series(1, 100) item;
              CREATE PUBLICATION p FOR TABLE stock WITH (publish_via_partition_root)""")

slow_link(5440, primary.port, float(os.environ.get("DELAY", 0.010)))
programs, standby = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1], SCRATCH + "/standby"
os.makedirs(standby, 0o700)
shutil.chown(standby, "postgres")


def as_postgres(program, *args):
    subprocess.run(
        ["runuser", "-u", "postgres", "--", f"{programs}/{program}", *args], cwd="/", check=True, capture_output=True
    )


as_postgres(
    "pg_basebackup",
    "-D",
    standby,
    "-R",
    "-N",
    "-c",
    "fast",
    "-d",
    "host=127.0.0.1 port=5440 user=postgres application_name=standby",
)
as_postgres("pg_ctl", "start", "-D", standby, "-l", standby + "/log", "-o", f"-p 5441 -k {standby}")
atexit.register(as_postgres, "pg_ctl", "stop", "-m", "immediate", "-D", standby)
if not CONTROL:
    db.execute("ALTER SYSTEM SET synchronous_standby_names = 'standby'")
    db.execute("SELECT pg_reload_conf()")


def state():
    return db.execute("SELECT sync_state FROM pg_stat_replication WHERE application_name = 'standby'").fetchall()


assert until(lambda: state() == [("async" if CONTROL else "sync",)], 30), state()

A = Serve().addr
must(A, f"CREATE SOURCE erp FROM POSTGRES ({login(primary)}, publication = 'p')")
assert until(lambda: rows_or_none(A, "SELECT count(*) FROM stock") == [[200]], 60)
must(A, "CREATE MATERIALIZED VIEW total AS SELECT count(*), min(load) FILTER (WHERE region = 1) AS load FROM stock")

wrong = []
for load in range(1, 6):
    assert until(lambda: connector(A, "erp")["status"] == "running", 60)
    time.sleep(1.5)
    db.execute(
        f"BEGIN; TRUNCATE stock_1; INSERT INTO stock SELECT 1, item, {load} FROM generate_series(1, 100) item; COMMIT"
    )
    seen = []

    def has_arrived():
        status, answer = view(A, "total")
        if status == 200 and answer["rows"][0][0] != 200:
            seen.append((time.time(), answer["rows"][0][0]))
        return status == 200 and answer["rows"] == [[200, load]]

    assert until(has_arrived, 60, 0.02)
    if seen:
        wrong.append(f"{seen[0][1]} rows for {seen[-1][0] - seen[0][0]:.1f} s")
    say(f"load {load}:", wrong[-1] if seen else "always 200 rows")
verdict(
    wrong,
    f"PostgreSQL had 200 rows at every commit; in {len(wrong)} of 5 loads the view declared another count complete: {wrong}",
)
