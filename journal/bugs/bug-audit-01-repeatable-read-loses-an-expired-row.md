# A repeatable read lost a row that came just before its snapshot

**Found by** the tester of the core (a model).

**How it showed.** The same count was 1 and then 0, with no `40001`, in 11 of 36 transactions that polled a table with a retention.

**Cause.** A read searches its table for the first expiry, and then takes the snapshot. A row that came in between was unknown to the search, on which the second read relied.

**Fix.** The search is relied on only if the log says that nobody has written to the table since the first read began. Otherwise the workers are asked, as for any other query. That costs one more question to the log.

**Test.** `a_repeatable_read_notices_the_expiry_of_a_row_that_came_just_before_its_snapshot` in `testing/engine/tests/writes/expiry.rs`, which fails without the fix. It widens the gap with eight more tables, since nothing can hold a statement there.
