"""Two tokens keep stopping each other's slow batches if each batch has another size whenever it is resent.

Steps: under --memory 256MiB, two scanners each send 5 MB that leave out a column with a slow default. On 429 they send one row fewer.
Expected: one batch is decoded to its end, and then the other. Seen: each is refused after 10 s, for as long as both resend.
"""
from rig import *

addr = Serve(memory="256MiB", token="sesame").addr
default = " + ".join(f"length(md5(repeat(gen_random_uuid()::text, {n})))" for n in range(2000, 2020))
schema = f"""CREATE TABLE slow (note text, n int DEFAULT {default});
    CREATE ROLE scanner; GRANT INSERT ON slow TO scanner; CREATE TOKEN van, truck FOR ROLE scanner"""
refusals = []


def resend(name, token):
    for rows in range(100_000, 0, -1):
        status, answer = send(addr, "slow", "note\n" + ("x" * 50 + "\n") * rows, name, 1, token=token, timeout=300)
        if status == 200: return
        if "while others waited" in str(answer): refusals.append(name)
        time.sleep(1)


for row in must(addr, schema, token="sesame")["rows"]: background(resend, row[0], row[1])
# Batches that keep their size get turns of 10, 20, 20 and 40 s.
verdict(until(lambda: len(refusals) >= 4, 75), f"the batches were stopped {len(refusals)} times within 75 s")
