# Slow live queries in turn prevented every checkpoint

**How it showed.** A role that could only read kept two costly live queries going, and started another whenever one was stopped. No checkpoint was
saved, so `reshard` reported for ever that a new worker had none.

**Cause.** A checkpoint waits for each live query to reach its time, and is abandoned if one is stopped first. By then the next slow query had begun.

**Fix.** A gateway refuses a role's new live queries, with 429, while the catalog holds a stopped one of that role and a worker of either pool has saved no checkpoint
for 20 s (`crates/gateway/src/live/mod.rs`). A stopped query stays in the catalog for a minute, which outlasts the role's other slow ones. No query is stopped that was not before.

We did not let a checkpoint leave out the nodes of a stopped query. A replica of several shards may have to run those very nodes when it replays
([leaving a poisoned log](../leaving-a-poisoned-log.md)), and would then send wrong rows.

**Test.** `a_role_cannot_replace_a_stopped_live_query_until_an_overdue_checkpoint_is_saved` in `testing/program/api/intruders.rs`.

**Cost.** The role's sound new queries are refused too, for up to a minute after each stop, even if the checkpoint is late for another reason such as a rebuild.
One role cannot have another's refused. But several roles might take turns, so while two have stopped queries, every role is refused.

**Review.** Three roles each kept an endless live query going for 210 s, began 11 s apart, and replaced it as soon as they could. They were refused 108 times. A checkpoint was saved at least about once a minute, and a view answered throughout.
