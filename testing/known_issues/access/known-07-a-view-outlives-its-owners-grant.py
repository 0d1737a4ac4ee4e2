"""A role goes on reading a table's new rows through its own view, after its grant on the table is revoked (K34).

Promise (docs/operations/security.md): "Revoking holds for every read that begins after it returns." With CONTROL=1 the
role has no view, and reads the table itself.
"""

import os

from rig import Serve, must, sql, verdict

ADMIN = "the-servers-own-token"
A = Serve(token=ADMIN).addr
must(
    A,
    "CREATE TABLE manifests (address text); CREATE ROLE analyst LOGIN VIEW LIMIT 1; GRANT SELECT ON manifests TO analyst",
    token=ADMIN,
)
token = must(A, "CREATE TOKEN ada FOR ROLE analyst", token=ADMIN)["rows"][0][1]
name = "manifests" if os.environ.get("CONTROL") else "mine"
if name == "mine":
    must(A, "CREATE MATERIALIZED VIEW mine AS SELECT * FROM manifests", token=token)
if sql(A, "REVOKE SELECT ON manifests FROM analyst", token=ADMIN)[0] != 200:
    verdict(False, "the revocation was refused")
must(A, "INSERT INTO manifests VALUES ('written after the revocation')", token=ADMIN)
status, answer = sql(A, f"SELECT * FROM {name}", token=token)
verdict("written after" in str(answer), f"the role got {status}: {answer}")
