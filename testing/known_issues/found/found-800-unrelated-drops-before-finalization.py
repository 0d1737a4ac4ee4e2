"""Until an upgrade from 0.1.0 is finalized, a large write that reads its table gets 40001 if others keep dropping unrelated views.

Promise (docs/reference/writes.md): a single statement is run again after a conflict, and commits.

Steps: a cluster of 0.1.0 is upgraded to this release, and the upgrade is not finalized. One client keeps creating and dropping views.
A second inserts 100,000 rows with ON CONFLICT DO NOTHING into another table, to which nobody else writes.
Expected: the rows are inserted, as they are before the upgrade and after its finalization.
Seen: 409, "Others keep writing to the tables that it read".

PREVIOUS_DELTAFLOW must name a build of 0.1.0. Without one, this script reaches no verdict.
"""
import itertools
import rig
from rig import *

assert os.environ.get("PREVIOUS_DELTAFLOW"), "set PREVIOUS_DELTAFLOW to a build of 0.1.0"
rig.BIN = os.environ["PREVIOUS_DELTAFLOW"]
cluster = Cluster("--nodes", "12", "--threads", "1", "--memory", "1GiB")
must(cluster.addr, "CREATE TABLE t (n bigint PRIMARY KEY, padding text); CREATE TABLE u (n int)")
rig.BIN = BIN
upgrade = cluster.command("upgrade", timeout=300)
assert upgrade.returncode == 0, upgrade.stdout + upgrade.stderr


def replace_views():
    for n in itertools.count():
        sql(cluster.addr, f"CREATE VIEW other{n + 1} AS SELECT n FROM u; DROP VIEW IF EXISTS other{n}")
        time.sleep(0.02)


background(replace_views)
rows = "SELECT n, repeat(md5(n::text), 10) FROM generate_series(1, 100000) n"
status, answer = sql(cluster.addr, f"INSERT INTO t {rows} ON CONFLICT DO NOTHING", timeout=120)
assert status in (200, 409), (status, answer)
verdict(status == 409, f"the insert got {status}: {answer}")
