# Planning a statement that copied a long constant took gigabytes

**How it showed.** Under `--memory 512MiB`, an administrator compared a constant of 1.9 MB with 1,500 expressions. The statement was refused as too complex, but only at 1,231 MiB.

**Cause.** The budget of work grows with the text and ignores `--memory`. [A limit on units alone](bug-found-343-long-constant-buys-work.md) refused statements that fit, since units also count what has been freed.

**Fix.** While a gateway parses or binds a statement, it measures the process after every four million units (`crates/scalar/src/footprint.rs`). It abandons the statement if the process is over its budget,
and the statement has spent more than 67 million units and more than one for each 16 bytes of the budget. The case now peaks at 512 MiB, and four at once under 256 MiB peak at 274 MiB.

A short statement may spend only 60 million units, so other threads cannot make one fail. Stored definitions and `CHECK` constraints are not measured. An abandoned statement fails as a whole, so no value depends on a measurement.
A first version also refused any statement during which the process grew by half its budget. That refused statements which fit, and was dropped.

**Tests.** `planning_stops_at_the_memory_budget_but_may_copy_and_free_more` in `testing/program/api/intruders.rs`, and the test in `crates/scalar/src/footprint.rs`.

**Cost.** While a process is over its budget for any reason, a long statement such as `= ANY` of 100,000 numbers gets 429. It gets 413 if the process has grown by half its budget meanwhile, even if other threads had a part in that.

**Review.** The refusal is recorded outside the work and replaces its outcome, so code that catches an exhausted budget, as the planning of a lookup does, cannot hide it or keep what it computed.
A process that was held over its budget still answered an `IN` list of 70,000 numbers and `= ANY` of 20,000, and refused `= ANY` of 40,000. Under 256 MiB and heavy input, it took an `INSERT` of 20,000 rows, but refused `= ANY` of 100,000 every time.
The test now gives each statement a new server. The first statement left up to 185 MiB with the allocator, and from 256 MiB on the second would have got 429.
