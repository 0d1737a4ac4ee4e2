"""A grant that is made during a PURGE outlives the shadow view that it names, and cannot be revoked.

Promise (docs/operations/security.md, Roles and tokens): "Grants are removed when their table or view is dropped, and do
not pass to another of that name."

Steps: while a PURGE of a million rows builds its shadow views, an administrator runs `GRANT SELECT ON ALL MATERIALIZED
VIEWS`. Afterwards the same is revoked. With CONTROL=1 the grant is made after the PURGE has returned.

Expected: the role then has no grant.
Seen: `SHOW GRANTS` still lists one on "kinds (replacement 2)", which does not exist. It passes to a later view of that
name.

Cause (read): the renewal of a table's views in crates/catalog/src/alter.rs drops a shadow view by itself, without the
`access.forget` that `Catalog::remove` in edit.rs calls. `ALL MATERIALIZED VIEWS` includes shadow views.
"""

import time

from rig import Serve, background, must, say, sql, until, verdict, view
from stresskit import CONTROL, arrow, put

ADMIN = "an-administrators-token"
server = Serve(token=ADMIN)
A = server.addr


def admin(text):
    return must(A, text, token=ADMIN)["rows"]


admin(
    "CREATE TABLE parcels (id bigint PRIMARY KEY, label text); CREATE MATERIALIZED VIEW kinds AS SELECT count(DISTINCT label) FROM parcels; CREATE ROLE wall"
)
wall = admin("CREATE TOKEN screen FOR ROLE wall")[0][1]
for first in range(0, 1_000_000, 100_000):
    assert put(A, "parcels", arrow("i AS id, md5(i::text) AS label", first, 100_000), token=ADMIN)[0] == 200
assert until(lambda: view(A, "kinds", token=ADMIN)[0] == 200, 60)

purge = background(admin, "PURGE FROM parcels WHERE id = 5")
if CONTROL:
    purge.join()
else:
    assert until(lambda: len(admin("SHOW MATERIALIZED VIEWS")) > 1, 30, 0.01), "the PURGE made no shadow view"
admin("GRANT SELECT ON ALL MATERIALIZED VIEWS TO wall")
purge.join()
time.sleep(1)
admin("REVOKE SELECT ON ALL MATERIALIZED VIEWS FROM wall")
left = admin("SHOW GRANTS")
for _, name, _ in left:
    say("revoking it by name:", sql(A, f'REVOKE SELECT ON "{name}" FROM wall', token=ADMIN))
    say(
        "a new view of that name:",
        sql(A, f'CREATE MATERIALIZED VIEW "{name}" AS SELECT max(label) FROM parcels', token=ADMIN)[0],
        view(A, name.replace(" ", "%20"), 30, wall),
    )
verdict(left, f"the grants that are left: {left}")
