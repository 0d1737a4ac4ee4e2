# Dropping unrelated views made a large write fail as a conflict

**How it showed.** The fault test `a_cluster_with_replicas_of_several_processes_keeps_its_promises` failed once. An `INSERT ... ON CONFLICT DO NOTHING` of 100,000 rows got 409 `serialization_failure`,
on a table to which nobody else wrote, while the ordinary load created and dropped other views. The test was right, since a single statement runs again after a conflict and commits.
It needs no fault. On one server that replaced an unrelated view with another every 20 ms, that statement failed three times out of three. Release 0.1.0 commits it each time. Nothing was lost.

**Cause.** The fix of [sql-08](bug-sql-08-insert-under-a-former-definition.md) brought this bug. A guard did not name the definitions that its transaction relies on, so the sequencer passed over its segment
if any table or view had been altered or dropped while the segment was on its way. That takes milliseconds for a few rows, but far longer for tens of megabytes or on a busy machine.
Each such loss counted as one of the transaction's five attempts, and a lease holds off rows but not definitions.

**Fix.** A guard names the tables and views that its writer has checked, and the sequencer notes when each table and view last changed. It passes over the segment only if one of those, or a table that the segment
reads or writes, has changed or gone. The same guard serves the check of a `REPEATABLE READ` snapshot and a batch that deletes from a table without a key, so they are no longer affected either.

**What remained.** Release 0.1.0 cannot read such a guard, so 0.2.0 used it only once an upgrade had been finalized. Until then a large write beside frequent drops could get `40001`.
That ended when [the upgrade came to need a full stop](../leaving-old-releases-by-a-full-stop.md).

**Test.** In `crates/log/src/tests/redefinitions.rs`, `a_transaction_commits_although_a_view_that_it_has_not_read_is_redefined` and `a_guarded_batch_is_applied_although_a_view_is_dropped` fail without the fix.
`a_transaction_is_outdated_if_a_view_or_a_table_that_it_has_read_is_redefined` fails if the sequencer ignores the definitions that a guard names. The statement above now commits three times out of three. The fault test is unchanged.

**Cost.** A guard has the new field `definitions`, which belongs to cluster version 2.

**Review.** Ten transactions met 27 rival definitions in a cluster, with and without the fix. Their gateway was paused so that it sent the commit before it had heard of the rival.
They read tables and stacked plain and materialized views, `FOR UPDATE`, as `SERIALIZABLE`, as `REPEATABLE READ` or in an `UPDATE`. The rivals replaced, exchanged, moved, dropped, truncated, purged and altered what they read or wrote, or added a value to an enum type.
Seven of the 270 cases now commit where they got `40001`. In four, a new table came earlier in the search path, together with an unrelated drop. In three, a view that an `UPDATE` had read without a lock was replaced or dropped.
All 270 end as they do without the fix if the rival comes just before the commit. Twenty cases ended the same way when both sequencers were also killed and started again.
For 50 s, snapshots were read and rows were deleted from a table without a key, while views were replaced and nodes were paused. No snapshot gave two answers, and 2,094 acknowledged deletes removed 2,094 rows.

A cluster of 0.1.0 was upgraded under guarded writes, rolled back, restarted, upgraded again and finalized. No update was lost, and 0.1.0 read all that had been stored.
Before the finalization the large statement got `40001` twice out of twice, and afterwards it committed four times out of four. Folders of 0.1.0 and of the build before the fix opened.
On one server, at least 28 kinds of request, most of them large, completed beside each of three streams of unrelated definitions. With the definitions at another gateway, five transactions that both define and write were starved.
Release 0.1.0 did not complete those either, and they are [found-671](bug-found-671-unrelated-definitions-fail-an-alteration.md). The three tests above fail as described. Sources were not run.
