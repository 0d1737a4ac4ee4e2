# Hundreds of large regular expressions overran a small budget

**How it showed.** Under `--memory 256MiB`, 600 rows were sent to a table whose default matches a large regular expression that differs for each row.
The process took about 400 MiB, and another token's large batch was held back for 9 s. The answers were not affected. Release 0.1.0 refuses that pattern as too complex.
A view that matches each row against a pattern in that row took a process with two workers to 581 MiB, also from 600 rows.

**Cause.** Each thread kept up to 256 compiled expressions, whatever their size, and with each the scratch space that its searches had grown (`crates/scalar/src/eval/pattern.rs`).

**Fix.** A thread keeps 16 MiB of compiled expressions, and evicts the least recently used. It counts their scratch space separately, and frees
all of that beyond 4 MiB, which needs no compiling and is charged no work. The `regex` crate reports neither size, so we now call
`regex-automata`, which it wraps, with the same settings.

Compiling is charged as work, so an eviction can change what a row is charged. It is never charged more than on a thread that has just
started, unless its own patterns take over 16 MiB, which is about all that its work allows. A `PURGE` must decide alike on every
replica, so nothing is evicted for its size while that filters rows, and it is charged exactly as before.

**Test.** `large_patterns_that_differ_for_each_row_stay_within_bounds_and_do_not_evict_a_constant_one` and `the_scratch_space_of_small_patterns_stays_within_bounds`, beside the code.
The table with the default now takes 64 MiB. A view with two such patterns for each row took 470 MiB, and now takes 72.

**Cost.** If the constant patterns of one thread's views take over 16 MiB, as about ten of the largest do, they are compiled repeatedly.
The scratch space is an estimate.

**Other caches.** We searched the code for other caches that are bounded by count. Time zones are bounded by their database, and bound
live queries are limited in size too. The log's writer keeps up to 64 former catalogs whatever their size, which we did not measure.

**Review.** Nine functions were run on 5,805 rows, with 645 random patterns, flags, anchors, start positions and multi-byte text. Every answer was the same as before the fix, as were seven errors.
`~` and `~*` also agreed with PostgreSQL. The others differed from it in up to 6% of the rows, and those that we read concerned alternatives, lazy quantifiers and empty groups.
Nested calls, the retraction of errors, and a `PURGE` with a different pattern for each row were right, also after a restart. Twenty views whose 80 large patterns evict each other took 0.5 s for a tick, and not 0.07 s.
Eviction could suspend a view, which is [found-628](bug-found-628-compiling-suspended-a-view.md). Many workers still overran a small budget, which is [found-629](bug-found-629-patterns-of-many-workers.md).
