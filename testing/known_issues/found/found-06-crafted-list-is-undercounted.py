"""A statement with a crafted list takes several times the memory that is counted for it.

Promise 7 (docs/reference/contract.md): no request takes a process beyond its `--memory` by more than a tenth.

Steps: under --memory 1GiB, send a statement whose `ORDER BY` has as many terms as the estimate of its memory allows.
Expected: it is refused, or the process stays within 1,126 MiB. Seen: the process passes that.
"""
from rig import *

server = Serve(memory="1GiB")
status, _ = sql(server.addr, "SELECT 1 ORDER BY " + ",".join(["1"] * 800_000), timeout=120)
verdict(server.watchdog.peak_mib > 1024 * 1.1, f"the statement got {status}, and the peak was {server.watchdog.peak_mib} MiB")
