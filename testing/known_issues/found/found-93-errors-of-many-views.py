"""The errors of many views take the process far past its budget, since the limit of memory-07 holds for each view alone.

Promise 7. Steps: under --memory 512MiB, 30 views each fail to cast 150,000 different texts, which is under 32 MiB a view.
Expected: the process stays within 563 MiB. Seen: 1,190 MiB. Errors are in the feeds, which the last resort does not count.
"""
from rig import *

serve = Serve(memory="512MiB")
must(serve.addr, "create table t (p text);" + "".join(f"create materialized view v{i} as select sum((p || '{i}')::int) from t;" for i in range(30)))
for i in range(15):
    until(lambda: sql(serve.addr, f"insert into t select md5(x::text) from generate_series({i * 10000 + 1}, {i * 10000 + 10000}) x")[0] == 200, 10, 0.5)
view(serve.addr, "v0", 40); time.sleep(3)
verdict(serve.watchdog.peak_mib > 563, f"the peak was {serve.watchdog.peak_mib} MiB under --memory 512MiB")
