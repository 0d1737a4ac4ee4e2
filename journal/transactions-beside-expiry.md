# Transactions beside expiry

**The problem.** The log's guard notices writes. A retention, or `now()` in a materialized view, changes what a transaction has read without one.
[The first answer](bugs/bug-transaction-outlives-its-rows.md) ran a part of each query again, to guess which rows mattered, and exempted rows that expire in a steady stream.
Twelve reproductions showed that guess to miss rows, to fail on rows that the query excludes, and to take quadratic time.

| option | verdict |
| --- | --- |
| Teach the guess more operators. | Each operator is another chance to be wrong, and views and `now()` need something else again. |
| The deadline is the first expiry among the rows that pass each table's own filters. | Safe, but an upsert has a join and no filter, so it would scan. On a table that expires all the time, nothing that scans would ever commit. |
| The lease also holds the commit time still. | Every view's freshness would pay for one statement. |
| Always run again as of a chosen stamp. | Safe, and one mechanism. But each update by key would run twice, and each locked read of a view would compute that view. |
| A deadline over all the input, and a chosen stamp where that leaves no gap. | Chosen. |

**The deadline** knows nothing of operators. A lookup reports every row that its probes returned. Any other query counts as reading the rows that pass the filter directly above each table, less its terms that can fail. A view counts as reading all of its tables. One
query finds the oldest such row. At first no filter counted, and a tester found that a `REPEATABLE READ` report on young rows then always failed. Whatever uses `now()` may change at the next tick. If the first run did not search a table, because nothing had yet made it matter, the commit treats that as a conflict.

**The chosen stamp.** What time does to a table is known in advance. The second run filters each checked table by its cutoff at a time a little ahead, and replaces the views over those by
their queries, with that time for `now()`. The guard asks for exactly that stamp, and the sequencer makes a tick for it. An earlier stamp would not do, since the run has left out rows that are
still there. The lead is 1.25 times what the last attempt took, plus 10 ms, and grows if it is missed.

**Measurements.** A table had 300,000 rows, of which one expired every 2 ms. One client sent each statement 30 times, to a development build of `serve` on a busy machine, once with no other writer and
once beside three producers. The figures are of one run each, with no other writer. Beside the producers none failed either. Statements by key ran again 2 times in 90, and the others 153 times in 150, with medians of 156 to 315 ms.

| statement | failed, before | median, before | failed | ran again | median |
| --- | --- | --- | --- | --- | --- |
| `UPDATE`, an upsert, or `FOR UPDATE` and `UPDATE`, by key | 0 | 51 ms | 0 | never | 51 ms |
| `UPDATE` of one hub's rows, by a scan | 0 | 54 ms | 0 | once in 30 | 102 ms |
| `DELETE` of the five oldest rows | 0 | 231 ms | 0 | once each | 212 ms |
| renewal of the five oldest rows | 30 | 1,432 ms | 0 | once each | 204 ms |
| `INSERT` from a view of counts, `FOR UPDATE` | 0 | 51 ms | 0 | once each | 140 ms |
| `UPDATE` of young rows in a range of keys, between `BEGIN` and `COMMIT` | 0 | 51 ms | 0 | never | 51 ms |

**What it costs.** A transaction between `BEGIN` and `COMMIT` that was told a count of rows that keep expiring now fails, as it must. A checked read of a view passes once over the view's tables, and
computes the view if those expire all the time, so on a very large table it is slow, and on a busy one fails with `40001` if that takes over about 2 s.

**What is left.** A read-only `REPEATABLE READ` transaction that first reads a table later than its snapshot cannot learn whether rows expired in between, since they are gone. Refusing all such
reads would fail every tool that reads two tables with a retention. The workers would have to report when each table last lost a row.
