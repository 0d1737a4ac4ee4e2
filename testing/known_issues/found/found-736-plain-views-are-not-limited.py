"""Tens of thousands of plain views overrun a budget of 256 MiB.

Promise 7. Steps: under --memory 256MiB, create 40,000 plain views, 5,000 at a time.
Expected: at most 281 MiB resident, or a refusal. Seen: about 300 MiB with 30,000 views, and 489 MiB with 60,000.
"""
from rig import *

serve = Serve(memory="256MiB")
for batch in range(8):
    status, _ = sql(serve.addr, ";".join(f"CREATE VIEW v{batch}_{view} AS SELECT 1" for view in range(5000)), timeout=120)
    if status != 200: break
peak_mib = memory_mib(serve.process.pid, "VmHWM")
verdict(peak_mib > 281, f"the peak was {peak_mib} MiB under --memory 256MiB")
