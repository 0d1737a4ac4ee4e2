"""While a server's clock is behind by more than a certificate's validity, it serves one that has expired. Promise:
P257, and docs/guides/time.md, by which a server goes on while its clock is behind. Steps: the authority was made two
years ago, and the certificate is good. The clock of the running server steps back 400 days.
Expected, and seen with d3a58c7e: clients still connect. Seen: "certificate has expired".
Cause: `renew_due` takes the good certificate for one from the future, and overwrites it. CONTROL=1 steps back two days.
"""

import atexit
import os
import time

from clockkit import ask, set_ahead, start
from rig import until, verdict

set_ahead(-800)
server = start()
atexit.register(server.kill)
assert until(lambda: "expired" in str(ask()), 30)
set_ahead(0)
assert until(lambda: ask() == 200, 30), ask()
set_ahead(-2 if os.environ.get("CONTROL") else -400)
time.sleep(5)
verdict(ask() != 200, f"a client with a right clock got {ask()}")
