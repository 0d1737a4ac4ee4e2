"""One token's batch for a table with a slow default is decoded for minutes, and others' large batches wait meanwhile.

Steps: under --memory 256MiB, a scanner sends 5 MB that leave out a column whose default takes milliseconds. Another
scanner then sends batches of 700 kB to another table.
Expected: the first is applied or refused within the limit on the work of decoding, which is 8 s. Seen: the others wait for it.
"""
from rig import *

addr = Serve(memory="256MiB", token="sesame").addr
default = " + ".join(["length(md5(repeat(gen_random_uuid()::text, 3000)))"] * 10)
schema = f"""CREATE TABLE slow (note text, n int DEFAULT {default}); CREATE TABLE t (n int);
    CREATE ROLE scanner; GRANT INSERT ON slow, t TO scanner; CREATE TOKEN thief, truck FOR ROLE scanner"""
thief, truck = (row[1] for row in must(addr, schema, token="sesame")["rows"])

background(lambda: send(addr, "slow", "note\n" + ("x" * 50 + "\n") * 100_000, token=thief, timeout=300))
has_no_answer = lambda: send(addr, "t", "n\n" + "1234567\n" * 90_000, token=truck, timeout=30)[0] == 0
has_waited = until(has_no_answer, 10, 1)
verdict(has_waited, f"the other token's batch had {'no' if has_waited else 'an'} answer within 30 s")
