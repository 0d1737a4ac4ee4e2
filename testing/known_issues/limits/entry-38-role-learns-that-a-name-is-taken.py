"""A role that may create views learns that a table exists on which it has no grant (K38).

Expected: it is not told so.
"""

from rig import Serve, must, sql, verdict

ADMIN = "the-token-of-the-administrator"
A = Serve(token=ADMIN).addr
must(A, "CREATE TABLE layoffs (n int); CREATE ROLE r LOGIN VIEW LIMIT 1", token=ADMIN)
token = must(A, "CREATE TOKEN ada FOR ROLE r", token=ADMIN)["rows"][0][1]
status, answer = sql(A, "CREATE MATERIALIZED VIEW layoffs AS SELECT 1", 120, token)
verdict("already exists" in str(answer), f"the role gets {status} {answer}")
