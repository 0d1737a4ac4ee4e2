# A live query escaped the limit on unions through a hidden view

**How it showed.** A dashboard subscribed to a query that doubled a view 13 times. A view of 200 branches lay beneath, and the
process passed 1.5 GiB under `--memory 512MiB`, again at the restart.

**Cause.** Branches were counted only in the catalog that the role sees.

**Fix.** The gateway counts them again in the whole catalog, for live queries and for a role's views.

**Test.** `branches_of_unions_are_counted_through_the_views_that_a_role_cannot_see` in `testing/program/api/intruders.rs`.

**Cost.** None.

**Review.** The query was also sent ad hoc, in `INSERT`, `UPDATE`, `DELETE`, a transaction, a role's view, `SUBSCRIBE` and a request for a signed token. Each was refused. So was a replacement that put the hidden union beneath a role's other view. One that put it beneath a live query was accepted, and the query was refused when it was next subscribed to. The peak was 30 MiB.
