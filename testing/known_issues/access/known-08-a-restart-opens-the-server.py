"""A server that has had tokens is open to anyone once it is started without its own, if the last one was revoked (K33).

While any token remains, the same start still requires authentication. That is what CONTROL=1 shows.
"""

import os

from rig import Serve, must, sql, verdict

ADMIN = "the-servers-own-token"
server = Serve(token=ADMIN)
A = server.addr
must(A, "CREATE TABLE manifests (address text); INSERT INTO manifests VALUES ('private')", token=ADMIN)
must(A, "CREATE TOKEN boss FOR ROLE admin", token=ADMIN)
if not os.environ.get("CONTROL"):
    must(A, "DROP TOKEN boss", token=ADMIN)
server.kill()
del server.env["DELTAFLOW_TOKEN"]
if not server.start():
    verdict(False, "it did not start without a token")
status, answer = sql(A, "SELECT * FROM manifests")
verdict(status == 200, f"after the restart, a request with no token got {status}: {answer}")
