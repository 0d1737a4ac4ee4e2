"""A role that keeps starting slow queries still prevents every checkpoint in a cluster of two shards.

Promise (docs/reference/contract.md, 7): what is too large is refused, slowed or suspended, and everything else carries on.

Steps: a role keeps two endless live queries and two endless ad-hoc queries going, and replaces each as soon as it ends.
KINDS=live or KINDS=ad-hoc leaves out the other kind.

Expected: a checkpoint is saved within three minutes, since each kind of query is held back while checkpoints are overdue.
Seen: no worker saves one, in runs of up to six minutes, nor in three minutes of ad-hoc queries alone. Views go on answering, but a restart replays more.
"""
import itertools, urllib.parse
from rig import *

OWNER = "the-owners-token-for-this-test"
cluster = Cluster("--nodes", "14", "--shards", "2", "--processes-per-replica", "1", "--threads", "1", "--memory", "512MiB", token=OWNER)
must(cluster.addr, "CREATE TABLE t (n int); INSERT INTO t VALUES (1); CREATE ROLE analyst LOGIN; GRANT SELECT ON t TO analyst", token=OWNER)
token = must(cluster.addr, "CREATE TOKEN ada FOR ROLE analyst", token=OWNER)["rows"][0][1]
costly = " OR ".join(f"md5(repeat(g::text, {length})) = ''" for length in range(9000, 9100))
numbers = itertools.count()

def keep_asking(kind, delay):
    time.sleep(delay)
    while True:
        query = f"SELECT count(*) + {next(numbers)} FROM t, generate_series(1, 900000 * n) g WHERE {costly}"
        if kind == "ad-hoc": sql(cluster.addr, query, timeout=10, token=token)
        else: call(cluster.addr, "GET", "/v1/subscribe?query=" + urllib.parse.quote(query), timeout=60, token=token); time.sleep(1)

def last_saved():
    times = [0]
    for path in glob.glob(cluster.dir + "/worker-*/checkpoints/**", recursive=True):
        try: times.append(os.path.getmtime(path))
        except OSError: pass
    return max(times)

for kind, delay in itertools.product(os.environ.get("KINDS", "live,ad-hoc").split(","), (0, 6)): background(keep_asking, kind, delay)
time.sleep(15)
before = last_saved()
is_saved = until(lambda: last_saved() > before, 180, every=1)
verdict(not is_saved, f"a checkpoint was saved: {is_saved}; the last is {time.time() - last_saved():.0f} s old")
