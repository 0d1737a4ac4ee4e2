"""Each call of a window function copies a long value, and nothing counts the copies.

Promise 7. Steps: under --memory 512MiB, a query has 200 calls of first_value, with different frames, over one string of 5 MB.
Expected: a refusal, within 563 MiB. Seen: 1,000 MiB or more.
"""
from rig import *

serve = Serve(memory="512MiB", workers=1)
serve.watchdog.kill_at_mib = 1024
must(serve.addr, "CREATE TABLE notes (id int, s text) WITH (max_row_size = '16MiB')")
assert send(serve.addr, "notes", "id,s\n1," + "x" * 5_000_000)[0] == 200
calls = ", ".join(f"first_value(s) OVER (ORDER BY id ROWS {rows} PRECEDING)" for rows in range(200))
status = sql(serve.addr, f"SELECT {calls} FROM notes", timeout=60)[0]
peak = serve.watchdog.peak_mib
verdict(peak > 563, f"the query got status {status}, and the peak was {peak} MiB under --memory 512MiB")
