"""Many long definitions overrun a budget of 256 MiB.

Promise 7. Steps: under --memory 256MiB, create 1,200 plain views of 200 columns, 100 at a time.
Expected: at most 281 MiB resident, or a refusal. Seen: 253 MiB with 500 views, and 706 MiB with 2,000.
"""
from rig import *

serve = Serve(memory="256MiB")
columns = ",".join(f"{n} + 1 AS c{n}" for n in range(200))
for batch in range(12):
    status, _ = sql(serve.addr, ";".join(f"CREATE VIEW v{batch}_{view} AS SELECT {columns}" for view in range(100)), timeout=120)
    if status != 200: break
peak_mib = memory_mib(serve.process.pid, "VmHWM")
verdict(peak_mib > 281, f"the peak was {peak_mib} MiB under --memory 256MiB")
