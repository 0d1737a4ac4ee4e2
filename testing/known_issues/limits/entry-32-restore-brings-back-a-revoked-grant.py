"""A grant that was revoked after a single backup is back once that backup is restored (K32).

Expected: the restored server has no grant.
"""

import subprocess

from rig import BIN, SCRATCH, Serve, must, verdict

server = Serve()
must(server.addr, "CREATE TABLE t (n int); CREATE ROLE r; GRANT SELECT ON t TO r")
subprocess.run([BIN, "backup", SCRATCH + "/backup", "--http", server.addr], check=True, timeout=180)
must(server.addr, "REVOKE SELECT ON t FROM r")
server.kill()
grants = must(Serve("--restore", SCRATCH + "/backup", port=7080).addr, "SHOW GRANTS")["rows"]
verdict(grants, f"after the restore, the grants are {grants}")
