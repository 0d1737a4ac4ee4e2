# A live query that never gave its first answer was never dropped

**How it showed.** A dashboard subscribed to a query whose first answer takes an hour, and hung up. The query went on
running after its token had been dropped, and no checkpoint was taken meanwhile.

**Cause.** A gateway learns from a query's own changes that its leases have expired, and [the rule on
lag](bug-access-17-slow-live-queries.md) needs a complete time. This query had neither.

**Fix.** Once a minute, a gateway reads the table of leases of a query that has no answer yet or is over a minute
behind. If that table is empty, the query is dropped. A connection by the PostgreSQL protocol now notices that its
client has hung up while it waits for that answer.

**Test.** `a_live_query_that_has_no_answer_yet_is_dropped_once_nobody_waits_for_it` in
`testing/program/api/intruders.rs`.

**Cost.** One small query a minute from each gateway, for each such live query. One whose subscriber stays goes on
running, as an ad-hoc query would.
