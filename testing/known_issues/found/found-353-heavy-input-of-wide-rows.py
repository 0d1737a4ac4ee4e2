"""Heavy input of wide rows, or its replay, overruns a budget of 256 MiB.

Promise 7. Steps: under --memory 256MiB, six clients send batches of 800 rows of 10 kB for 12 s. The server is then killed and started again.
Expected: at most 281 MiB. Seen: 290 to 370 MiB.
"""
from rig import *

serve = Serve(memory="256MiB")
must(serve.addr, "CREATE TABLE t (p text) WITH (append_only = true); CREATE MATERIALIZED VIEW v AS SELECT sum(length(p)) FROM t")
batch = "p\n" + "".join(os.urandom(5000).hex() + "\n" for _ in range(800))
end = time.time() + 12


def load():
    while time.time() < end:
        if send(serve.addr, "t", batch)[0] != 200: time.sleep(0.1)


for client in [background(load) for _ in range(6)]: client.join()
serve.kill(); serve.start(); time.sleep(4)
verdict(serve.watchdog.peak_mib > 281, f"the peak was {serve.watchdog.peak_mib} MiB under --memory 256MiB")
