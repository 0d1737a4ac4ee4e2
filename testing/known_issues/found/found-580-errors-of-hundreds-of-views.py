"""A hundred or more views that each raise thousands of different errors in every batch overrun the budget.

Promise 7. Steps: under --memory 256MiB, 100 views cast a text column to an integer, and 20 batches each bring 5,000 different texts.
Expected: views are suspended, within 281 MiB. Seen: they are suspended, but in most runs the process takes over 300 MiB.
"""
from rig import *

serve = Serve(memory="256MiB")
must(serve.addr, "CREATE TABLE scans (code text);"
     + "".join(f"CREATE MATERIALIZED VIEW total{n} AS SELECT sum((code || '{n}')::int) FROM scans;" for n in range(100)))
for batch in range(20):
    body = "code\n" + "".join(f"parcel-{batch * 5000 + n}\n" for n in range(5000))
    if not until(lambda: send(serve.addr, "scans", body, "loader", batch)[0] == 200, 15, 0.2): break
until(lambda: serve.watchdog.peak_mib > 281, 30)
verdict(serve.watchdog.peak_mib > 281, f"the peak was {serve.watchdog.peak_mib} MiB under --memory 256MiB")
