# A burst of kills dropped every live query

**How it showed.** In [the check of the promises](../checking-the-promises.md), one worker was killed and restarted three times within half a minute.
It then dropped the live queries of the whole cluster, and a subscriber got 410 for a time that was 11 s old.

**Cause.** The defence that came with [access-04](bug-access-04-repeated-values.md) blamed the live queries for any three starts that did not
last, even if they came at once and the other replica was well.

**Fix.** The starts must have failed for two minutes, and no other replica may be caught up (`crates/cluster/src/replica/failed_starts.rs`).
Kills that went on for longer still dropped them, which is [found-05](bug-found-05-long-run-of-kills.md).

**Test.** `a_burst_of_kills_costs_no_live_query` in `testing/program/api/intruders.rs`. No test covers the question to the other replica.

**Cost.** A live query that ends the process outside any operator now keeps it down for two minutes, and not for three starts.
