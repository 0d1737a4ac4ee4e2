"""Two forms that the manual has are refused: `CREATE TABLE t (columns) AS query`, and `->` or `->>` right before a
negative index.

Promise: P29. writes.md lists "CREATE TABLE t [(columns)] AS query;", and functions.md gives `->` and `->>` PostgreSQL's
meaning.

Steps: send each. With CONTROL=1 the query names the columns, and a space comes before the minus sign.

Expected: they work, as they do in PostgreSQL, or the manual does not list the first.
Seen: the first gets "the syntax ... is not supported", and with types in the list "a list of columns in CREATE TABLE
... AS is not supported". `stops->>-1`, the usual way to take an array's last element, gets "operator does not exist:
jsonb ->>- integer".

Cause of the second, which was not read: the minus sign is taken into the operator. PostgreSQL ends an operator before a
last `+` or `-`.
"""

import os

from rig import Serve, sql, verdict

control = os.environ.get("CONTROL")
server = Serve()
A = server.addr
is_listed = (
    "CREATE TABLE t [(columns)] AS query" in open(os.environ["DELTAFLOW_SOURCE"] + "/docs/reference/writes.md").read()
)
statements = [f"SELECT stops->>{' ' if control else ''}-1 FROM (SELECT '[1, 2]'::jsonb AS stops) route"]
if is_listed:
    statements.append(
        "CREATE TABLE t AS SELECT 1 AS hub, 'Leeds' AS name"
        if control
        else "CREATE TABLE t (hub, name) AS SELECT 1, 'Leeds'"
    )
refusals = [answer["error"]["message"] for status, answer in (sql(A, text) for text in statements) if status != 200]
verdict(refusals, "; ".join(refusals) or "both work")
