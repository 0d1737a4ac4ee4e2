"""Two tokens whose batches take over 10 s for their defaults keep stopping each other, so neither batch is applied.

Steps: under --memory 256MiB, two scanners each send 5 MB that leave out a column with a slow default, and resend on 429.
The default is slow enough here that no machine finishes within 10 s, but any batch that takes longer than that will do.
Expected: one batch is decoded to its end, and then the other. Seen: each is refused in turn, for as long as both resend.
"""
from rig import *

addr = Serve(memory="256MiB", token="sesame").addr
default = " + ".join(f"length(md5(repeat(gen_random_uuid()::text, {n})))" for n in range(2000, 2020))
schema = f"""CREATE TABLE slow (note text, n int DEFAULT {default});
    CREATE ROLE scanner; GRANT INSERT ON slow TO scanner; CREATE TOKEN van, truck FOR ROLE scanner"""
refused = set()


def resend(name, token):
    body = "note\n" + ("x" * 50 + "\n") * 100_000
    while True:
        status, answer = send(addr, "slow", body, name, 1, token=token, timeout=300)
        if status == 200: return
        if "while others waited" in str(answer): refused.add(name)
        time.sleep(1)


for row in must(addr, schema, token="sesame")["rows"]: background(resend, row[0], row[1])
until(lambda: len(refused) == 2, 120)
verdict(len(refused) == 2, f"{len(refused)} of the two batches were stopped for the other")
