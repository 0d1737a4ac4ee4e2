"""A long load beside a large view now and then overruns a budget of 256 MiB by a few MiB.

Promise 7. Steps: under --memory 256MiB, send 36 batches of 12 MB to a table with a key, under a view with 60,000 groups.
Expected: at most 281 MiB resident. Seen: 279 to 293 MiB.
"""
import random
from rig import *

serve = Serve(memory="256MiB")
must(serve.addr, """CREATE TABLE t (k bigint PRIMARY KEY, g bigint, s text);
    CREATE MATERIALIZED VIEW v AS SELECT count(*), sum(k) FROM t; CREATE MATERIALIZED VIEW g AS SELECT g, max(s) FROM t GROUP BY g""")
texts = random.Random(1)
batches = ["k,g,s\n" + "".join(f"{batch * 60000 + g},{g},{texts.randbytes(90).hex()}\n" for g in range(60000)) for batch in range(36)]
for sequence, batch in enumerate(batches):
    assert until(lambda: send(serve.addr, "t", batch, "loader", sequence, timeout=120)[0] == 200, 120, 0.2)
must(serve.addr, "SELECT * FROM v")
peak_mib = memory_mib(serve.process.pid, "VmHWM")
verdict(peak_mib > 281, f"the peak was {peak_mib} MiB under --memory 256MiB")
