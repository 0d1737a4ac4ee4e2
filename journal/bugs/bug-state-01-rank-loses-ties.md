# A rank lost ties when many rows expired at once

**How it showed.** `rank() <= 2` kept 4 of 101 rows after 60,000 others had expired at one tick, or during an outage.

**Cause.** A refill reads ever larger pieces until some row loses, and took any row that did not win for a loser. But among the rows were
the retractions of expired losers, which an earlier refill had passed over. So it stopped in the middle of a tie.

**Fix.** A refill drops the rows with a negative diff before it assigns places.

**Test.** `a_rank_finds_all_its_ties_while_many_rows_expire` in `testing/engine/tests/wide_ticks.rs`.

**Cost.** None.
