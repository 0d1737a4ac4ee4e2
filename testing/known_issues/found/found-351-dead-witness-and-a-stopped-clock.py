"""With one witness dead, another whose clock stands still holds commit time back.

docs/reference/contract.md: "In a cluster, no one machine's clock can move it more than 5 s from the others."

Steps: store-0 is killed, and the clock of store-1 is put back by a second each second, for 12 s.
Expected: a batch is stamped within 5 s of when it was sent. Seen: its stamp is about 10 s earlier.
"""
import struct
from rig import *

switches, shim = SCRATCH + "/store-1", SCRATCH + "/shim.so"
open(switches, "wb").write(bytes(64))
subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, os.environ["DELTAFLOW_SOURCE"] + "/testing/faults/shim.c", "-ldl"], check=True)
cluster = Cluster("--nodes", "12", "--threads", "1", "--memory", "512MiB", env={"LD_PRELOAD": shim, "FAULTS_SWITCHES": SCRATCH})
must(cluster.addr, "CREATE TABLE t (n int)")
cluster.kill("store-0")
for second in range(1, 13):
    with open(switches, "r+b") as file: file.write(struct.pack("q", -second))
    time.sleep(1)
sent = now_ms()
lag_ms = sent - must(cluster.addr, "INSERT INTO t VALUES (1)")["time"]
verdict(lag_ms > 5000, f"the stamp was {lag_ms} ms behind the other machines' clocks")
