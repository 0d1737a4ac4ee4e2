"""A run of the largest sparse batches that are allowed overruns a budget of 256 MiB.

Promise 7. Steps: under --memory 256MiB, four clients send batches of 13,000 rows for 5 s. Each row sets two of 151 columns.
Expected: at most 281 MiB resident. Seen: 286 to 329 MiB, although most of the batches get 429.
"""
from rig import *

serve = Serve(memory="256MiB")
must(serve.addr, "CREATE TABLE events (id bigint, %s)" % ", ".join(f"c{i} text" for i in range(150)))
end = time.time() + 5
statuses = []


def load(first_id):
    while time.time() < end:
        body = "".join('{"id":%d,"c%d":"hello world"}\n' % (first_id + i, i % 150) for i in range(13_000))
        statuses.append(send(serve.addr, "events", body, kind="application/x-ndjson")[0])
        first_id += 13_000


for client in [background(load, number * 10**9) for number in range(4)]: client.join()
assert 200 in statuses, set(statuses)
peak_mib = memory_mib(serve.process.pid, "VmHWM")
verdict(peak_mib > 281, f"the peak was {peak_mib} MiB under --memory 256MiB, with {statuses.count(200)} batches accepted")
