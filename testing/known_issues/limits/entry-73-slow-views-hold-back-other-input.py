"""Several slow views hold back the input of another table until they have shown their cost.

Promise 6. Steps: twenty careless views are given one INSERT of 990,000 rows, and batches then go to another table.
Expected: none waits for a second. Seen: one waits for about 4 s.
"""
import time

from rig import Serve, must, send, until, verdict

addr = Serve().addr
must(addr, "CREATE TABLE notes (s text); CREATE TABLE scans (parcel bigint)")
for n in range(25):
    must(addr, f"CREATE MATERIALIZED VIEW prompt{n} AS SELECT max(parcel + {n}) FROM scans")
for n in range(20):
    must(addr, f"CREATE MATERIALIZED VIEW slow{n} AS SELECT count(*) FROM notes WHERE md5(repeat(s, {10000 + n})) < '8'")
time.sleep(3)
must(addr, "INSERT INTO notes SELECT lpad(g::text, 12, '0') FROM generate_series(1, 990000) g")
batch = "parcel\n" + "".join(f"{parcel}\n" for parcel in range(15000))
waits = []
for _ in range(10):
    began = time.time()
    assert until(lambda: send(addr, "scans", batch)[0] == 200, 60)
    waits.append(time.time() - began)
verdict(max(waits) > 1, f"a batch for another table waited for {max(waits):.1f} s")
