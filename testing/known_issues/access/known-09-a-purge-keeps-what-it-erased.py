"""A PURGE leaves the purged value on disk and in later backups, as its own condition (K30).

Promise (docs/operations/runbook.md): "A backup begun after the purge lacks the rows." With CONTROL=1 the condition
names the row's id, and not its address.
"""

import os
import subprocess
import tempfile

from rig import BIN, SCRATCH, Serve, must, until, verdict

server = Serve()
A = server.addr
ADDRESS = "someone.who.asked@example.com"
must(
    A,
    f"CREATE TABLE customers (id int, email text); INSERT INTO customers VALUES (1, '{ADDRESS}'), (2, 'other@example.com')",
)
must(A, "PURGE FROM customers WHERE " + ("id = 1" if os.environ.get("CONTROL") else f"email = '{ADDRESS}'"))


def holders():
    backup = tempfile.mkdtemp(dir=SCRATCH)
    subprocess.run([BIN, "backup", backup, "--http", A], check=True, capture_output=True)
    return subprocess.run(["grep", "-rlaF", ADDRESS, "."], cwd=backup, capture_output=True, text=True).stdout.split()


erased = until(lambda: not holders(), 150, 15)
verdict(
    not erased,
    "a new backup lacks the address"
    if erased
    else f"150 s after the purge, a new backup has the address in {holders()}",
)
