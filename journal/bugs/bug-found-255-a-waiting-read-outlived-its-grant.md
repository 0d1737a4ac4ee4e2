# A read that waited for a view outlived its grant

**How it showed.** A role read a view that was being backfilled. `REVOKE` returned, and a row was then inserted. The read went on waiting, and its
answer had that row. It showed with `GET /v1/views/NAME`, with pages and with `TABLE`.

**Cause.** A read was ended when its token was revoked, but its grants were checked only when it began. It is answered at its view's latest time,
which may be long after that.

**Fix.** `Gateway::while_granted` ends a read or a write as soon as its role loses `SELECT` on something that it names, and checks again once the gateway has
read the log up to the time of a read's answer. A prepared lookup does not know its names, so it starts again as an ordinary statement when anyone's rights change.

**Test.** `revoking_ends_the_reads_that_are_waiting_for_its_view_and_no_others` in `testing/program/api/roles.rs`.

**Cost.** Each read of a limited role looks up that role twice more. It was not measured.

**Review.** Fourteen kinds of read waited for a view, among them a prepared lookup, a cursor, `COPY`, `REPEATABLE READ`, `INSERT ... SELECT`, a page, an error that quotes a row, and subscriptions. The right was then taken away in seven ways, which included a rename, a granted decoy under the old name, a replacement, and a new role of the same name. No read returned a row that was inserted afterwards. With the grant left in place, twelve of them did.
