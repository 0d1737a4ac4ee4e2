# A record that was dated in the future held up its partition

**Found by** the tester of the fixes (a model).

**How it showed.** While the other partitions flowed, the records behind it waited for over six seconds.

**Cause.** The fix of connect-05 merges partitions by their timestamps, and each new sample of their ends let more records go first.

**Fix.** A record waits only for those that existed at the first sample after it.

**Test.** `a_record_that_is_dated_in_the_future_waits_only_for_those_that_may_be_older` in `crates/connectors/src/kafka/source/merge.rs`.
