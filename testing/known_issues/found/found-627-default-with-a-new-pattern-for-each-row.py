"""A default that matches a large regular expression, which differs for each row, overruns the memory.

Steps: under --memory 256MiB, send 600 rows that leave out a column with such a default.
Expected: the process stays within its budget. Seen: it takes about 400 MiB.
"""
from rig import *

server = Serve(memory="256MiB")
uuid = "gen_random_uuid()::text"
must(server.addr, rf"CREATE TABLE t (note text, n bool DEFAULT (repeat({uuid}, 400) ~ ('(\w|-){{200}}.{{200}}z' || {uuid})))")
status, _ = send(server.addr, "t", "note\n" + ("x" * 50 + "\n") * 600, timeout=120)
peak_mib = server.watchdog.peak_mib
verdict(peak_mib > 256, f"the batch got {status}, and the process took {peak_mib} MiB of its 256")
