# Live queries that began together were stopped for waiting for each other

**How it showed.** Three roles each began 25 live queries over an idle table of 50,000 rows, on one worker thread. About half were stopped after 32 s because "it keeps falling behind".

**Cause.** Each backfill needed half a second, and shows no progress until it ends. They shared the worker equally, so nearly all of them ended together, after 36 s.
Since [upgrade-04](bug-upgrade-04-slow-live-query-blocks-the-takeover.md), a backfill that has shown no progress for half a minute is stopped, whoever had the time.

**Fix.** The time is divided among the live queries that are far behind and the views that have no content yet. A query is stopped only once its share has come to 5 s as well
(`crates/cluster/src/replica/live_lags.rs`). For up to four such queries nothing changes.

A reader could use that excuse to prevent checkpoints with crowds of slow queries, as in [found-110](bug-found-110-slow-live-queries-in-turn.md). So it lapses once the last checkpoint is five minutes old.

Measuring each query's time would be more exact. But the workers report time by node, and a query may do all its work in reading its first content, which belongs to no node.

**Test.** `a_live_query_is_not_blamed_for_waiting_for_others_unless_checkpoints_are_long_overdue` in `crates/cluster/src/replica/live_lags.rs`. In the case above, all 75 queries are now answered.

**Cost.** A crowd of endless queries is stopped later: 25 of them after 136 s, and any number after five minutes. Checkpoints wait for that long.

**Review.** Thirty sound live queries, each with a backfill of about a second, began on one worker thread together with one that could never catch up. Only that one was stopped, after 41 s, and a checkpoint followed.
