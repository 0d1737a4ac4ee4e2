"""A replica of one of several shards takes no partial checkpoints, so a lagging view slows its restart.

Promise 6 (docs/reference/contract.md): "A slow view or subscriber holds back only the subscriptions that name it."

Steps: in a cluster of two shards, one view is busy with one INSERT while another takes rows for 30 s.
Then all the workers are killed and started again, and the updates that they process until the second view answers are counted.
Expected: about those of the table, which the lagging view may need, and of a few seconds of the second view.
Seen: the second view works through all 30 s again.
"""
import re
from rig import *

COPIES = 20
cluster = Cluster("--nodes", "14", "--shards", "2", "--processes-per-replica", "1", "--threads", "1", "--memory", "512MiB")
addr = cluster.addr
must(addr, f"""CREATE TABLE notes (s text); CREATE TABLE scans (parcel bigint) WITH (append_only = true);
    CREATE MATERIALIZED VIEW main AS SELECT (parcel + n) % 10, count(*) FROM scans, generate_series(1, {COPIES}) n GROUP BY 1;
    CREATE MATERIALIZED VIEW slow AS SELECT count(*) FROM notes WHERE md5(repeat(s, 10000)) < '8'""")
must(addr, "INSERT INTO notes SELECT lpad(g::text, 12, '0') FROM generate_series(1, 990000) g")


def updates():
    """The most updates that any worker has processed, once the figures are up to date."""
    assert until(lambda: view(addr, "main", 5)[0] == 200, 120); time.sleep(3)
    lines = re.findall(r"^deltaflow_updates_processed_total\S* (\d+)", call(addr, "GET", "/metrics")[1], re.M)
    return max(map(int, lines))


end = time.time() + 30
while time.time() < end:
    send(addr, "scans", "parcel\n" + "".join(f"{parcel}\n" for parcel in range(2000))); time.sleep(0.2)
before = updates()
workers = cluster.names("worker")
cluster.kill(*workers)
for worker in workers: background(cluster.command, "start", worker)
after = updates()
verdict(after > before / 2, f"a worker had processed {before} updates before the crash, and processed {after} to recover")
