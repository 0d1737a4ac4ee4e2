"""A budget of less than 256 MiB is accepted, and ordinary input overruns it.

Promise 7. Steps: under --memory 128MiB, 24 clients send batches of 2 MB.
Expected: at most 141 MiB resident, or a refusal to start. Seen: 246 to 256 MiB.
"""
import os
import time

from rig import Serve, background, memory_mib, must, send, verdict

serve = Serve(memory="128MiB")
must(serve.addr, "CREATE TABLE t (p text) WITH (append_only = true); CREATE MATERIALIZED VIEW v AS SELECT sum(length(p)) FROM t")
batch = "p\n" + "".join(os.urandom(5000).hex() + "\n" for _ in range(200))
end = time.time() + 120


def load():
    while time.time() < end and memory_mib(serve.process.pid, "VmHWM") <= 141:
        if send(serve.addr, "t", batch)[0] != 200:
            time.sleep(0.1)


for client in [background(load) for _ in range(24)]:
    client.join()
peak_mib = memory_mib(serve.process.pid, "VmHWM")
verdict(peak_mib > 141, f"the peak was {peak_mib} MiB under --memory 128MiB")
