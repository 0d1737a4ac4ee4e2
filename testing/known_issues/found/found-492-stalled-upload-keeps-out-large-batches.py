"""Under a small budget, one token's stalled upload gets 429 for another token's large batch.

Steps: under --memory 256MiB, a scanner sends 19 MiB of an upload and stops. Another scanner sends a batch of 12 MiB.
Expected: it is applied, as in 0.1.0. Seen: it gets 429 for as long as the first upload lasts.
"""
import socket
from rig import *

addr = Serve(memory="256MiB", token="sesame").addr
schema = "CREATE TABLE t (n int); CREATE ROLE scanner; GRANT INSERT ON t TO scanner; CREATE TOKEN thief, truck FOR ROLE scanner"
thief, truck = (row[1] for row in must(addr, schema, token="sesame")["rows"])
def body(mib): return "n\n1" + "\n" * ((mib << 20) - 3)

stalled = socket.create_connection(("127.0.0.1", 7070), timeout=30)
head = f"POST /v1/tables/t/rows HTTP/1.1\r\nContent-Type: text/csv\r\nContent-Length: {20 << 20}\r\nAuthorization: Bearer {thief}"
stalled.sendall(f"{head}\r\n\r\n{body(19)}".encode())
assert until(lambda: f"deltaflow_in_flight_bytes {19 << 20}\n" in call(addr, "GET", "/metrics", token="sesame")[1], 20)
status, answer = send(addr, "t", body(12), token=truck)
assert status in (200, 429), answer
verdict(status == 429, f"the other token's batch got {status}")
