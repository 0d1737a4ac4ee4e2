"""A COPY whose default takes a large part of a second for each row keeps others' large batches waiting beyond its 10 s.

Steps: under --memory 256MiB, a limited token copies 5 MB into a table with such a default, while another sends 700 kB.
Expected: the other waits for 20 s at most. Seen: it waits until a whole slice of 256 defaults has been computed.
"""
from rig import *

addr = Serve(memory="256MiB", token="sesame").addr
like = "(repeat('a', 20000 + ascii(gen_random_uuid()::text) % 2) LIKE '%' || repeat('a_', 5000) || 'b%')::int"
schema = f"""CREATE TABLE slow (note text, n int DEFAULT {like} + {like.replace("5000", "5001")}); CREATE TABLE t (n int);
    CREATE ROLE loader LOGIN; GRANT INSERT ON slow, t TO loader; CREATE TOKEN thief, truck FOR ROLE loader"""
thief, truck = (row[1] for row in must(addr, schema, token="sesame")["rows"])

dsn = f"host=127.0.0.1 port=7071 dbname=deltaflow user=thief password={thief}"
copy = ["psql", dsn, "-c", "COPY slow (note) FROM STDIN"]
background(lambda: subprocess.run(copy, input=("x" * 50 + "\n") * 100_000, text=True, capture_output=True))
has_no_answer = lambda: send(addr, "t", "n\n" + "1234567\n" * 90_000, token=truck, timeout=30)[0] == 0
has_waited = until(has_no_answer, 10, 1)
verdict(has_waited, f"the other token's batch had {'no' if has_waited else 'an'} answer within 30 s")
