# Dropping unrelated views made a large write fail as a conflict

**How it showed.** The fault test `a_cluster_with_replicas_of_several_processes_keeps_its_promises` failed once. An `INSERT ... ON CONFLICT DO NOTHING` of 100,000 rows got 409 `serialization_failure`,
on a table to which nobody else wrote, while the ordinary load created and dropped other views. The test was right, since a single statement runs again after a conflict and commits.
It needs no fault. On one server that replaced an unrelated view with another every 20 ms, that statement failed three times out of three. Release 0.1.0 commits it each time. Nothing was lost.

**Cause.** The fix of [sql-08](bug-sql-08-insert-under-a-former-definition.md) brought this bug. A guard did not name the definitions that its transaction relies on, so the sequencer passed over its segment
if any table or view had been altered or dropped while the segment was on its way. That takes milliseconds for a few rows, but far longer for tens of megabytes or on a busy machine.
Each such loss counted as one of the transaction's five attempts, and a lease holds off rows but not definitions.

**Fix.** A guard names the tables and views that its writer has checked, and the sequencer notes when each table and view last changed. It passes over the segment only if one of those, or a table that the segment
reads or writes, has changed or gone. The same guard serves the check of a `REPEATABLE READ` snapshot and a batch that deletes from a table without a key, so they are no longer affected either.

**Test.** In `crates/log/src/tests/redefinitions.rs`, `a_transaction_commits_although_a_view_that_it_has_not_read_is_redefined` and `a_guarded_batch_is_applied_although_a_view_is_dropped` fail without the fix.
`a_transaction_is_outdated_if_a_view_or_a_table_that_it_has_read_is_redefined` fails if the sequencer ignores the definitions that a guard names. The statement above now commits three times out of three. The fault test is unchanged.

**Cost.** A guard has the new field `definitions`, which belongs to cluster version 2. Release 0.1.0 cannot read it, so a cluster uses it only once its upgrade has been finalized.
Until then a guard is still taken to rely on every definition, and a large write beside frequent drops can get `40001`.
