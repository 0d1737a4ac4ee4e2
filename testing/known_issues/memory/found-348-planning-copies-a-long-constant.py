"""Planning a statement that copies a long constant many times takes a process beyond its budget.

Promise (docs/reference/contract.md, 7): no request takes a process beyond its `--memory` by more than a tenth.

Steps: under --memory 512MiB, an administrator compares a constant of 1.9 MB with 1,500 expressions.

Expected: the statement is answered or refused, and the process stays below 563 MiB.
Seen: it is refused as too complex at about 1,200 MiB. The budget of work grows with the text, and ignores --memory.
"""
from rig import *

server = Serve(memory="512MiB")
texts = ",".join(f"a::text || {n}" for n in range(1500))
status, _ = sql(server.addr, f"SELECT '{'x' * 1900000}' || a IN ({texts}) FROM generate_series(1, 3) a", timeout=120)
peak_mib = memory_mib(server.process.pid, "VmHWM")
verdict(peak_mib > 563, f"the statement got {status}, and the process peaked at {peak_mib} MiB of 512")
