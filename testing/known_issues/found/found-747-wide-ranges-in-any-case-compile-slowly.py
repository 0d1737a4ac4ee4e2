"""A pattern that ignores case and has wide ranges of characters takes far longer to compile than it is charged for.

Steps: a statement matches one letter against 400 pairs of brackets, each of which holds nearly all of Unicode.
Expected: it is refused, or takes about half a second at most. Seen: it is accepted, and takes seconds of CPU time.
"""
from rig import *

server = Serve()
def cpu_seconds(): return sum(map(int, open(f"/proc/{server.process.pid}/stat").read().rsplit(")", 1)[1].split()[11:13])) / 100

before = cpu_seconds()
status, _ = sql(server.addr, "SELECT 'a' ~* '" + "[\u0001-\U0010fffe]{0}" * 400 + "'", timeout=120)
seconds = cpu_seconds() - before
verdict(seconds > 1, f"the statement got {status} and took {seconds:.1f} s of CPU time")
