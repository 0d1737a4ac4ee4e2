"""A thousand views that nearly fill the budget by themselves overrun it if each raises hundreds of different errors in every batch.

Promise 7. Steps: under --memory 256MiB, 1,000 views cast a text column to an integer, and 12 batches each bring 500 different texts
of 400 bytes. Without errors the process takes about 255 MiB, with the file of a development build.
Expected: views are suspended, within 281 MiB. Seen: they are suspended, but the process takes about 340 MiB first.
"""
from rig import *

serve = Serve(memory="256MiB")
must(serve.addr, "CREATE TABLE scans (code text)")
for first in range(0, 1000, 100):
    must(serve.addr, "".join(f"CREATE MATERIALIZED VIEW total{n} AS SELECT sum((code || '{n}')::int) FROM scans;"
                             for n in range(first, first + 100)))
for batch in range(12):
    body = "code\n" + "".join(f"parcel-{batch * 500 + n}{'x' * 400}\n" for n in range(500))
    if not until(lambda: send(serve.addr, "scans", body, "loader", batch)[0] == 200, 15, 0.2): break
until(lambda: memory_mib(serve.process.pid, "VmHWM") > 281, 80)
peak_mib = memory_mib(serve.process.pid, "VmHWM")
verdict(peak_mib > 281, f"the peak was {peak_mib} MiB under --memory 256MiB")
