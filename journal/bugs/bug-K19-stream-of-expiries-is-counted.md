# Rows that expire in a stream were counted after they had gone

**Found by** the review of the known issues (a model).

**How it showed.** Counts and `RETURNING` included rows that had expired by the stamp.

**Cause.** Such rows were exempt, since they leave no gap to commit in.

**Fix.** The statements run again as of a chosen stamp, by [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `statements_commit_and_are_true_at_their_stamps` in `testing/program/api/steady_expiry.rs`.
