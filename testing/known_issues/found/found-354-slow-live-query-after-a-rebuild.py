"""A slow live query that workers compute again from the tables is never stopped, and no checkpoint is saved meanwhile.

docs/reference/live-queries.md: a live query "that keeps falling behind, even before its first answer, is stopped".

Steps: a role subscribes to a query that takes milliseconds for each row, 600,000 rows arrive, and both workers lose their disks.
Expected: the query is stopped and a checkpoint is saved, as happens within 150 s if they keep their disks. Seen: neither.
"""
import urllib.parse
from rig import *

ADMIN = "an-administrator-token-0123456789"
cluster = Cluster("--nodes", "12", "--threads", "1", "--memory", "512MiB", token=ADMIN)
must(cluster.addr, "create table t (k int primary key); create role reader; grant select on t to reader", token=ADMIN)
reader = next(cell for cell in must(cluster.addr, "create token page for role reader", token=ADMIN)["rows"][0] if len(str(cell)) > 24)
cost = " || ".join(f"md5(repeat(k::text, {n}))" for n in range(9000, 9010))
connection = http.client.HTTPConnection(cluster.addr)
connection.request("GET", "/v1/subscribe?query=" + urllib.parse.quote(f"select count(*) from t where {cost} > ''"), headers={"Authorization": "Bearer " + reader})
background(connection.getresponse().read)
must(cluster.addr, "insert into t select generate_series(1, 600000)", token=ADMIN)
time.sleep(3)

cluster.kill("worker-0", "worker-1"); cluster.wipe("worker-0"); cluster.wipe("worker-1")
background(cluster.command, "up")
is_saved = until(lambda: glob.glob(cluster.dir + "/worker-*/**/*.manifest", recursive=True), 180, 1)
verdict(not is_saved, "a checkpoint was saved" if is_saved else "no checkpoint was saved in 180 s")
