"""A store whose disk is full has the healthy stores send it the whole log over and over, as fast as they can.

Promise: P56, "A full or wrongly configured node costs no more than a dead one."

Steps: store-2 has a disk of 64 MiB, and the cluster takes 300 MB of rows, so that store fills. It is restarted, as an
operator would do, or as it does by itself after its witness has failed to write. The cluster is then idle. The script
counts what the two healthy stores read in 15 s. With CONTROL=1 store-2 is left dead.

Expected: about what they read while it is dead, which is nothing. One pass over the log would do no harm.
Seen: they read and send the log many times over, with no pause, for as long as the disk stays full. Those are the two
disks for which every acknowledgement now waits. Without the restart, the same pass is made every ten seconds.

Cause (read): `Store::copy_what_peers_list` in crates/quorum/src/blobs/repair.rs fetches each blob before it finds that
there is no room for it, and goes on to the next. `keep_repairing` begins again after 200 ms while the store has not
caught up.
"""

import atexit
import glob
import os
import subprocess
import time

from rig import BIN, SCRATCH, Cluster, must, say, send, until, verdict

small = f"{SCRATCH}/cluster/store-2"
os.makedirs(small)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", small], check=True)
atexit.register(subprocess.run, ["umount", "-l", small])
cluster = Cluster("--memory", "1GiB", "--threads", "1")
A = cluster.addr
must(A, "CREATE TABLE photos (id int, image text) WITH (append_only = true); CREATE TABLE probes (id int)")
for batch in range(30):
    body = "id,image\n" + "".join(f"{i},{os.urandom(5000).hex()}\n" for i in range(1000))
    assert until(lambda: send(A, "photos", body, "p", batch)[0] == 200, 60)
subprocess.run([BIN, "backup", f"{SCRATCH}/compacted", "--http", A], check=True, capture_output=True)

cluster.kill("store-2")
if not os.environ.get("CONTROL"):
    cluster.command("start", "store-2", timeout=3)
time.sleep(3)

healthy = [cluster.pids()[name] for name in ("store-0", "store-1")]


def read_mb():
    return sum(int(open(f"/proc/{pid}/io").readline().split()[1]) for pid in healthy) // 10**6


def cpu_s():
    return (
        sum(sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[11:13])) for pid in healthy) / 100
    )


held_mb = (
    sum(os.path.getsize(file) for file in glob.glob(cluster.dir + "/store-0/blobs/**/*.*", recursive=True)) // 10**6
)
first_mb, first_s, waits, end = read_mb(), cpu_s(), [], time.time() + 15
while time.time() < end:
    began = time.time()
    assert send(A, "probes", "id\n1\n")[0] == 200
    waits.append(time.time() - began)
mb = read_mb() - first_mb
say(
    f"CPU of the healthy stores: {cpu_s() - first_s:.1f} s; median wait for an acknowledgement: {1000 * sorted(waits)[len(waits) // 2]:.0f} ms"
)
verdict(mb > 2 * held_mb, f"in 15 s the healthy stores read {mb} MB, of a log of {held_mb} MB")
