"""A scanner's row can send commands to the terminal of an operator who watches a view.

Promise P259 (docs/operations/security.md, Threats): a scanner can only "send false rows to its table". `cell` in
crates/client/src/watch.rs says: "Control characters are removed, so that a row's text cannot send commands to the
terminal."

Steps: a view casts a text column to a number. A token that may only insert sends a row whose text is the escape code
that sets a terminal's title. An administrator runs `deltaflow watch` in a terminal. With CONTROL=1 the view shows the
text and does not cast it.

Expected: the code does not reach the terminal.
Seen: the row breaks the view, and `watch` prints the error, which quotes the row's text as it is.

Cause (read): the loop that reads the view in crates/client/src/watch.rs shows `format!("{error:#}")` without passing it
through `cell`. The errors that `deltaflow load` prints quote a file's text in the same way.
"""

import fcntl
import json
import os
import pty
import select
import struct
import subprocess
import termios
import time

from rig import BIN, Serve, must, send, verdict
from stresskit import CONTROL

ADMIN, CODE = "an-administrators-token", "\x1b]0;from-a-row\x07"
server = Serve(token=ADMIN)
A = server.addr
must(
    A,
    f"""CREATE TABLE scans (weight text); CREATE ROLE scanner; GRANT INSERT ON scans TO scanner;
            CREATE MATERIALIZED VIEW weights AS SELECT {"weight" if CONTROL else "weight::int"} FROM scans""",
    token=ADMIN,
)
truck = must(A, "CREATE TOKEN truck FOR ROLE scanner", token=ADMIN)["rows"][0][1]
assert send(A, "scans", json.dumps({"weight": CODE}), kind="application/x-ndjson", token=truck)[0] == 200

terminal, device = pty.openpty()
fcntl.ioctl(device, termios.TIOCSWINSZ, struct.pack("HHHH", 30, 200, 0, 0))
watch = subprocess.Popen(
    [BIN, "watch", "weights", "--http", A],
    stdin=device,
    stdout=device,
    stderr=device,
    env={**server.env, "TERM": "xterm"},
)
shown, end = b"", time.time() + 4
while time.time() < end:
    if select.select([terminal], [], [], 0.2)[0]:
        shown += os.read(terminal, 65536)
watch.kill()
assert b"weights" in shown, shown
verdict(CODE.encode() in shown, f"the terminal got {shown[max(0, shown.find(b'from-a-row') - 50) :][:80]!r}")
