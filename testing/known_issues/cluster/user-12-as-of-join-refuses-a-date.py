"""`ASOF JOIN` is refused if the right side's time is a `date`, as a tariff's often is, and the left's is a timestamp.

Promises: P30, "No view is refused for its joins", and sql.md, "These two spellings have the same plan".

Steps: the recipe "Join to the version that was valid at the time", with `since` as a `date`. With CONTROL=1 it is a
`timestamptz`.

Expected: the charge that the spelling with `LATERAL` gives.
Seen: "MATCH_CONDITION must compare a column of the right side by <, <=, > or >=", although it does.

Cause, which was read: the comparison casts the column, and `Binder::nearest` in crates/sql/src/bind/from.rs takes only
a bare one.
"""

import os

from rig import Serve, must, sql, verdict

server = Serve()
A = server.addr
must(A, "CREATE TABLE scans (hub int, at timestamptz); INSERT INTO scans VALUES (2, '2027-01-05 10:00Z')")
wrong = {}
for kind in ["timestamptz"] if os.environ.get("CONTROL") else ["date"]:
    must(
        A,
        f"CREATE TABLE by_{kind} (hub int, since {kind}, cents int); INSERT INTO by_{kind} VALUES (2, '2027-01-01', 50), (2, '2027-02-01', 80)",
    )
    lateral = f"LEFT JOIN LATERAL (SELECT * FROM by_{kind} WHERE hub = s.hub AND since <= s.at ORDER BY since DESC LIMIT 1) t ON true"
    assert must(A, "SELECT cents FROM scans s " + lateral)["rows"] == [[50]]
    status, answer = sql(
        A, f"SELECT cents FROM scans s ASOF JOIN by_{kind} t MATCH_CONDITION (s.at >= t.since) ON s.hub = t.hub"
    )
    if status != 200 or answer["rows"] != [[50]]:
        wrong[kind] = answer
verdict(wrong, wrong or "the as-of join gives the tariff of the time")
