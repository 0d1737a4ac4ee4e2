"""A token that was revoked after a backup works again once that backup is restored (K32).

Expected: the restored server refuses the token.
"""

import subprocess

from rig import BIN, SCRATCH, Serve, must, until, verdict, view

ADMIN = "the-token-of-the-administrator"
server = Serve(token=ADMIN)
A = server.addr
must(
    A,
    "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS TABLE t; CREATE ROLE r; GRANT SELECT ON v TO r",
    token=ADMIN,
)
token = must(A, "CREATE TOKEN wall FOR ROLE r", token=ADMIN)["rows"][0][1]
assert view(A, "v", 60, token)[0] == 200
subprocess.run([BIN, "backup", SCRATCH + "/backup", "--http", A], env=server.env, check=True, timeout=180)
must(A, "DROP TOKEN wall", token=ADMIN)
assert view(A, "v", 60, token)[0] == 401
server.kill()

B = Serve("--restore", SCRATCH + "/backup", port=7080, token=ADMIN).addr
assert until(lambda: view(B, "v", 60, ADMIN)[0] == 200, 60)
status = view(B, "v", 60, token)[0]
verdict(status == 200, f"after the restore, the revoked token's read gets {status}")
