"""A dashboard learns the names of a table, its source and its dead-letter table, on none of which it has a grant.

Promises P121 and P259 (docs/operations/security.md): "A role cannot see objects on which it has no grant. They are
missing from ... the hints of errors", and a stolen dashboard cannot "read other views or their tables, learn their
names". K38 is about the text of a row's own error. This text is the engine's, and is new in 0.3.0.

Steps: a PostgreSQL source replicates `layoff_plans`. A role has SELECT on one view of it, and nothing else. Upstream, a
row gets the date 'infinity', which the source refuses. The role reads its view and subscribes to it. With CONTROL=1 the
date is an ordinary one.

Expected: the role is told that the view fails, without those names, as it is told nothing of a hidden view that is
suspended.
Seen: it gets `table "layoff_plans" lacks 1 row that source "hr_system" has refused; see why in "hr_system_refused"`.

Cause (read): crates/connectors/src/postgres/source/missing.rs writes the names into the guard's row, and
`TableGuard::check` in crates/catalog/src/guard.rs raises that text as an error of every view of the table, which all
its readers are shown.
"""

import http.client

import psycopg
from rig import Postgres, Serve, must, sql, until, verdict, view
from stresskit import CONTROL

ADMIN = "an-administrators-token"
postgres = Postgres()
upstream = psycopg.connect(postgres.dsn, autocommit=True)
upstream.execute(
    "CREATE TABLE layoff_plans (id int PRIMARY KEY, due date); INSERT INTO layoff_plans VALUES (1, '2030-01-01')"
)
upstream.execute("CREATE PUBLICATION plans FOR TABLE layoff_plans")
server = Serve(token=ADMIN)
A = server.addr
must(
    A,
    f"CREATE SOURCE hr_system FROM POSTGRES (host = '127.0.0.1:{postgres.port}', database = 'postgres', username = 'postgres', publication = 'plans')",
    token=ADMIN,
)
assert until(lambda: sql(A, "SELECT id FROM layoff_plans", token=ADMIN)[1].get("rows") == [[1]], 60)
must(
    A,
    "CREATE MATERIALIZED VIEW open_items AS SELECT count(*) FROM layoff_plans; CREATE ROLE wall; GRANT SELECT ON open_items TO wall",
    token=ADMIN,
)
screen = must(A, "CREATE TOKEN screen FOR ROLE wall", token=ADMIN)["rows"][0][1]
assert until(lambda: view(A, "open_items", token=screen)[1].get("rows") == [[1]], 30)

upstream.execute(f"INSERT INTO layoff_plans VALUES (2, '{'2031-01-01' if CONTROL else 'infinity'}')")
assert until(lambda: view(A, "open_items", token=screen)[1].get("rows") != [[1]], 30)
subscription = http.client.HTTPConnection(A, timeout=10)
subscription.request("GET", "/v1/subscribe?views=open_items", headers={"Authorization": "Bearer " + screen})
told = f"{view(A, 'open_items', token=screen)} {subscription.getresponse().readline()}"
verdict([name for name in ("layoff_plans", "hr_system") if name in told], f"the dashboard was told: {told}")
