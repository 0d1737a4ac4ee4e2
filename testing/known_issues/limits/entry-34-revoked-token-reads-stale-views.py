"""A revoked token goes on reading with `max_staleness` at a gateway that is cut off (K34).

Steps: one gateway is cut off from the other nodes, and the token is revoked at another.
Expected: once the revocation is confirmed, no gateway answers the token.
"""

from followkit import cut
from rig import Cluster, must, until, verdict, view

ADMIN = "the-token-of-the-administrator"
STALE = "v?max_staleness=60s"
cluster = Cluster("--isolate", "--threads", "1", "--memory", "512MiB", token=ADMIN)
A, B = cluster.gateways[:2]
must(
    A,
    "CREATE TABLE t (n int); CREATE MATERIALIZED VIEW v AS TABLE t; CREATE ROLE r; GRANT SELECT ON v TO r",
    token=ADMIN,
)
token = must(A, "CREATE TOKEN wall FOR ROLE r", token=ADMIN)["rows"][0][1]
assert until(lambda: view(B, "v", 60, token)[0] == 200 and view(B, STALE, 60, token)[0] == 200, 60)
cut(cluster, "gateway-1", [name for name in cluster.pids() if name != "gateway-1"])
must(A, "DROP TOKEN wall", token=ADMIN)
status, answer = view(B, STALE, 60, token)
assert status, answer
verdict(status == 200, f"after the revocation was confirmed, the token's read gets {status} {answer}")
