# Unrelated definitions made an alteration fail as a conflict

**This bug is partly open.**

**How it showed.** With seed 904 of the history checker, `ADD CONSTRAINT` got 409 `serialization_failure` four times in 25 s, on a small table to which nobody else wrote. The error said that others kept writing to it.
It needed no fault. On one server, a `CREATE TABLE` every half second made a `CHECK` on 900,000 rows fail three times out of three. Release 0.1.0 fails in the same way. Nothing was lost.

**Cause.** A transaction that both reads a table and defines something started again if the catalog's version had changed at all since its read. It did so too if it lost the race for the next version, which it could not tell from a conflict of rows.
It was given up after five attempts. Its leases hold off rows, but not definitions.

**Fix.** It has three parts, and changes no message and no stored format.

- The transaction keeps its reads unless a change concerns them (`crates/gateway/src/session/read_basis.rs`). It compares the tables and views that it read or wrote, all that lie beneath those, and the names in its search path that could take their place.
  For these it also compares suspensions, owners, the caller's grants, purges and archives. Its own definitions must come out the same when they are bound again, apart from their ids.
- The writer tells a lost race from a conflict. After a lost race, the transaction checks the above again and sends the same rows with the same guard and lease. The log still applies them only at the version that was checked, and only if nobody has written to the guarded tables since the first read.
- Many rows take longer to send than a `CREATE TABLE`, so they could lose every race. Once a transaction with definitions and rows has lost one, the other definitions at its gateway wait for it, for at most 5 s at each attempt.

**What remains.** A transaction still runs again after any change at all if a statement that it depends on reads the system catalog. Five such changes in a row still give `40001`.
Definitions that go through other gateways do not wait. A transaction that loses 100 races in a row to them is refused as overloaded, as `CREATE TABLE AS` always was. Only the sequencer could make them wait, which would change the commit protocol.
The first of these has a reproduction in `testing/known_issues/found`, which is expected to fail.

**Test.** In `testing/engine/tests/writes/definition_races.rs`, `a_transaction_with_definitions_keeps_its_reads_when_others_define_something_else` and `a_constraint_is_added_while_others_keep_creating_tables` fail without the fix.
The two tests between them check that related definitions and new rows are still noticed.
Any change to an enum type also outdated the reads, until a later fix compared only the types that the transaction's casts, parameters and columns have, with their namesakes.
`a_transaction_with_definitions_reads_again_only_for_the_enum_types_that_it_used` tests that.
Seed 904 was run once more with the fix, in a release build, and had no violation.

**Cost.** A definition may wait for another's rows to be committed. A large transaction sends its rows again after each lost race, up to 100 times where it used to give up after five.

**Review.** About 115 interleavings of two connections were run with and without the fix. Between a read and its commit, the rival renamed, swapped, purged, truncated and widened tables, and changed and restored retention, lateness, constraints, views, suspensions and grants. It also changed schemas and search paths.
Two outcomes differed. First, a purge was matched by its table's name, so it went unnoticed if the table was renamed for it and then renamed back. A copy of a table that the log does not guard then kept the purged row.
Purges are now matched by id, and `a_transaction_with_definitions_notices_a_purge_under_another_name` fails without that.
Second, an `UPDATE` of a row that expires before the commit is now committed even if an unrelated definition comes between. Without such a definition it always was, since expiry does not count as a write.

Constraints, keys and copies then ran for 85 s against writers and unrelated definitions at two gateways, while the sequencers were paused in turn. No row or update was lost or doubled, and no constraint was broken.
None of those 730 definitions got `40001`, where 158 of 341 did in a shorter run without the fix. A plain `UPDATE` got it in 2 of 90 cases, and in 1 of 39 without the fix.
A limited token slows an administrator's definitions, but did not starve them. Beside 10 of its connections that committed views with rows, they took 0.14 s at the median instead of 0.02 s. Beside 24, with up to 600,000 rows each, they took up to 5.7 s.
A source's `RESNAPSHOT` was noticed, and a second concurrent run, with purges matched by id, held too. A resend whose first copy was applied and a turn that is held under backpressure were not run.

**Second review.** Each of 24 transactions was interleaved with each of 14 rivals, with and without the fix. They included the edits that are compared only by kind: suspending, resuming, indexes, grants and sinks.
The rivals exchanged tables and views, and purged tables that they had renamed, exchanged or moved to another schema. All 336 cases gave the same answer to `COMMIT`, and left the same rows, with both builds.

Transactions that add to a counter, insert a unique row and define a view then ran in a cluster, in five runs of 60 to 150 s. In four of those, constraints were added and rows were moved as well.
Gateways, sequencers, stores and etcd nodes were paused, and gateways and sequencers were killed. Three runs used a build that printed which paths it took.
They lost 117 races with a lease that had expired, committed 23 times with such a lease, and announced a segment again 93 times. Seven times a writer lost track of the log while such a segment was under way.
Every acknowledged transaction was applied once, and no refused one was applied. Those in doubt were applied once or not at all, and both happened. The counter always equalled the number of rows.
