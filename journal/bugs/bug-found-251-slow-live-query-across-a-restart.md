# A restart excused a slow live query for ever

**How it showed.** It was found by reading. If the workers restarted before a live query whose first answer takes hours had been stopped, it was never stopped while
its subscriber stayed, and no checkpoint was saved.

**Cause.** Since [found-08](bug-found-08-live-query-blamed-for-a-rebuild.md), a live query was judged only once it had passed the time at which its replica caught up.

**Fix.** A replica that began from a checkpoint of its own shape computes nothing again. So it judges every live query by the usual rule once its views are two minutes past that time.

**Test.** `a_restart_from_a_checkpoint_does_not_excuse_a_live_query_for_ever` in `crates/cluster/src/replica/live_lags.rs`.

**Cost.** None. A replica that is rebuilt from the tables, or has changed its size, still waited for the live queries that it began with, since a sound one may take hours there. [found-301](bug-found-301-rebuild-excuses-a-live-query-for-ever.md) bounds that wait.

**Review.** An endless live query kept its subscriber across two kills of the server, and in another run a query that had answered was made endless 3 s before a kill. Both were stopped within about 40 s of the last start, and checkpoints went on. Since they were stopped so soon, these runs did not reach the limit of two minutes.
