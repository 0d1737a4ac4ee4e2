"""Heavy input in very large batches of wide rows overruns a budget of 256 MiB.

Promise 7. Steps: under --memory 256MiB, 24 clients send batches of 1,900 rows of 10 kB for 30 s.
Expected: at most 281 MiB resident. Seen: 311 to 333 MiB.
"""
from rig import *

serve = Serve(memory="256MiB")
must(serve.addr, "CREATE TABLE t (p text) WITH (append_only = true); CREATE MATERIALIZED VIEW v AS SELECT sum(length(p)) FROM t")
batch = "p\n" + "".join(os.urandom(5000).hex() + "\n" for _ in range(1900))
end = time.time() + 30


def load():
    while time.time() < end:
        if send(serve.addr, "t", batch)[0] != 200: time.sleep(0.1)


for client in [background(load) for _ in range(24)]: client.join()
peak_mib = memory_mib(serve.process.pid, "VmHWM")
verdict(peak_mib > 281, f"the peak was {peak_mib} MiB under --memory 256MiB")
