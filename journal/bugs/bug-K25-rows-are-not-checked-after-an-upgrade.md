# Rows that a misread constraint admitted go unnoticed

**Who found it.** The manual listed it.

**How it showed.** An upgrade corrected a constraint, and said nothing of the stored rows that violate it.

**Cause.** Nothing read them.

**Fix.** The gateway that has bound the definitions again counts the violations of every constraint, with one query for each table, and logs them. The rows stay, since they were acknowledged.

**Test.** `stored_rows_that_a_corrected_constraint_refuses_are_reported` in `testing/program/api/releases.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.

**What remains.** If that gateway stops before it has finished, no other takes over. `VERIFY` still shares the binder and the operators with the view. Only a second engine could change that, and the tests against PostgreSQL are one.
