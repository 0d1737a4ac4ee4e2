# Unrelated definitions make an alteration fail as a conflict

**This bug is open.** No fix has been tried.

**How it showed.** With seed 904 of the history checker, `ADD CONSTRAINT` got 409 `serialization_failure` four times in 25 s, on a small table to which nobody else wrote. The error said that others kept writing to it.
It needs no fault. On one server, a `CREATE TABLE` every half second made a `CHECK` on 900,000 rows fail three times out of three. Release 0.1.0 fails in the same way. Nothing is lost, and an `UPDATE` of that table succeeded.

**Cause.** A transaction that both reads a table and defines something starts again if the catalog's version has changed at all since its read (`is_outdated` in `crates/gateway/src/session/transaction.rs`).
It is given up after five attempts. Its leases hold off rows, but not definitions.

**Test.** `testing/known_issues/found/found-671-unrelated-definitions-fail-an-alteration.py`.
