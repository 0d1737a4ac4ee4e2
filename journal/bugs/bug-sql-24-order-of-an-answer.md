# The check at a commit ignored the order of an answer

**How it showed.** Two serializable transactions each took the first job of `SELECT id ... ORDER BY rank`, took the same one, and
both committed.

**Cause.** The digest of an answer was a sum of its rows' hashes, without the sort keys. Another writer could also have crafted
rows with the same sum.

**Fix.** The digest is SHA-256 of the rows in their order.

**Test.** `an_answer_in_another_order_is_another_answer` in `testing/engine/tests/writes/isolation.rs`.

**Cost.** One pass over each answer that a commit may have to compare.
