# A role reads through its own view after its grant is revoked (K34)

**Who found it.** The manual listed it, and the tester of the known issues (a model) reproduced it.

**How it showed.** After `REVOKE SELECT` on a table, the role got new rows of it from a view that it had created.

**Cause.** The rights on what a view reads were checked only when it was created.

**Fix.** `REVOKE` also takes away `SELECT` on the role's own views that read what was revoked, and `GRANT` gives it back. So reads, subscriptions and cursors end by the checks that they already had.

**Test.** `a_role_reads_its_own_views_only_while_it_may_read_what_they_read` in `testing/program/api/disclosure.rs`.

**What remains.** A revocation under an earlier release is not applied to views, since that state cannot be told from a deliberate grant on the view. A revoked token can still make a read with `max_staleness` at a gateway that is cut off, of rows from before the revocation.
