"""Heavy input for 300 small views, beside one ad-hoc query at a time, takes the process far past its budget.

Promise 7. Steps: under --memory 256MiB, six clients send batches of 10,000 rows of 200 bytes to a table with 300 filtered
aggregates, while another repeats a count of distinct values. Expected: at most 281 MiB. Seen: 364 MiB or more, on a busy machine.
"""
from rig import *

serve = Serve(memory="256MiB")
must(serve.addr, "create table t (k bigint primary key, g int, p text);"
     + "".join(f"create materialized view v{i} as select g, count(*), sum(k) from t where k % {i + 2} = 0 group by g;" for i in range(300)))
end = time.time() + 35


def load(client):
    n = 0
    while time.time() < end:
        batch = "k,g,p\n" + "".join(f"{(n * 10000 + x) * 8 + client},{x % 50},{os.urandom(100).hex()}\n" for x in range(10000))
        if send(serve.addr, "t", batch)[0] == 200: n += 1
        else: time.sleep(0.3)


for client in range(6): background(load, client)
while time.time() < end: sql(serve.addr, "select count(distinct p) from t"); time.sleep(0.5)
verdict(serve.watchdog.peak_mib > 281, f"the peak was {serve.watchdog.peak_mib} MiB under --memory 256MiB")
