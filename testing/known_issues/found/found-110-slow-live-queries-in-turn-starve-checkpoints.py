"""A reader who starts another slow live query whenever one is stopped keeps every checkpoint from being saved. So a standby pool never takes over.

A checkpoint waits for each live query to reach its time, and is abandoned if one is stopped before it has (crates/dataflow/src/worker/snapshots.rs).

Steps: about 3,000 rows a second arrive. A role that may only read keeps two costly live queries going, each of which is stopped after half a minute
and followed by a new one. `cluster reshard` is given 100 s to replace the workers.

Expected: it ends. Seen: it reports that a new worker "has no checkpoint of its own yet".
"""
import itertools, urllib.parse
from rig import *

ADMIN = "an-administrator-token-0123456789"
cluster = Cluster("--nodes", "12", "--threads", "1", "--memory", "512MiB", token=ADMIN)
must(cluster.addr, "create table t (k int primary key); create role reader; grant select on t to reader", token=ADMIN)
reader = next(cell for cell in must(cluster.addr, "create token page for role reader", token=ADMIN)["rows"][0] if len(str(cell)) > 24)


def subscribe(first, delay):
    time.sleep(delay)
    for base in itertools.count(first, 10):
        cost = " || ".join(f"md5(repeat(k::text, {n}))" for n in range(base, base + 10))
        connection = http.client.HTTPConnection(cluster.addr)
        path = "/v1/subscribe?query=" + urllib.parse.quote(f"select count(*) from t where {cost} > ''")
        try: connection.request("GET", path, headers={"Authorization": "Bearer " + reader}); connection.getresponse().read()
        except (OSError, http.client.HTTPException): return


def feed():
    for start in range(100_000, 700_000, 300):
        began = time.time()
        send(cluster.gateways[1], "t", "k\n" + "".join(f"{k}\n" for k in range(start, start + 300)), token=ADMIN)
        time.sleep(max(0, began + 0.1 - time.time()))


background(feed); background(lambda: subscribe(9000, 0)); background(lambda: subscribe(10_000, 15)); time.sleep(5)
command = ["timeout", "100", BIN, "cluster", "reshard", cluster.dir, "--shards", "1", "--memory", "600MiB"]
reshard = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=cluster.env)
verdict(reshard.returncode != 0, f"`reshard` ended with status {reshard.returncode}: {reshard.stdout.splitlines()[-1]}")
