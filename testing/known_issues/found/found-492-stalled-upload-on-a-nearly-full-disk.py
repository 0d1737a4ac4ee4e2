"""On a nearly full disk and under a small budget, one token's stalled upload gets 429 for another token's large batch.

Promise 7: "What is too large is refused, slowed or suspended, with the reason, and everything else carries on."

Steps: under --memory 256MiB, a disk of 256 MiB has 72 MiB free, which is more than its reserve of 32 MiB. A scanner sends 19 MiB
of an upload and stops. Another scanner sends a batch of 12 MiB, and sends it again once the first has hung up.
Expected: it is applied the first time, as in 0.1.0. Seen: it gets 429 for as long as the upload lasts, and is then applied.
"""
import socket
from rig import *

disk = f"{SCRATCH}/disk"
os.mkdir(disk)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk])
addr = Serve(memory="256MiB", token="sesame", data=f"{disk}/data").addr
schema = "CREATE TABLE t (n int); CREATE ROLE scanner; GRANT INSERT ON t TO scanner; CREATE TOKEN thief, truck FOR ROLE scanner"
thief, truck = (row[1] for row in must(addr, schema, token="sesame")["rows"])
subprocess.run(["fallocate", "--length", str(shutil.disk_usage(disk).free - (72 << 20)), f"{disk}/filler"], check=True)
def body(mib): return "n\n1" + "\n" * ((mib << 20) - 3)
def holds(mib): return f"deltaflow_in_flight_bytes {mib << 20}\n" in call(addr, "GET", "/metrics", token="sesame")[1]

stalled = socket.create_connection(("127.0.0.1", 7070), timeout=30)
head = f"POST /v1/tables/t/rows HTTP/1.1\r\nContent-Type: text/csv\r\nContent-Length: {20 << 20}\r\nAuthorization: Bearer {thief}"
stalled.sendall(f"{head}\r\n\r\n{body(19)}".encode())
assert until(lambda: holds(19), 20)
status, answer = send(addr, "t", body(12), token=truck)
assert status in (200, 429), answer

# The same batch fits on the same disk without the upload, so the upload is what kept it out.
stalled.close()
assert until(lambda: holds(0), 20)
alone, answer = send(addr, "t", body(12), token=truck)
assert alone == 200, answer
verdict(status == 429, f"the other token's batch got {status} beside the stalled upload, and {alone} without it")
