# Repeating the wide rows of a table without a key overran a budget of 256 MiB

**How it showed.** Under `--memory 256MiB`, six sessions that inserted the same 12 MB of wide rows again and again took the process to 298 to 369 MiB, where 281 are allowed. The same batch of 19 MB, sent repeatedly, took it to 366 MiB.

**Cause.** A table that has no key and is not append-only counts the copies that it holds of each row that arrives. It did so for a whole tick at once, which read each row from every run that had it, with all their pages.

**Fix.** It counts rows with 2 MiB of long strings at a time (`count_held` in `crates/dataflow/src/operators/table.rs`). The batches now peak at 240 MiB.

**What remained.** The six sessions peaked at 232 to 273 MiB in four runs, but at 297 and 302 MiB in two, on a machine so busy that the replica fell seconds behind. Every acknowledged row was there in the run that counted them. The second fix below deals with that.

**Test.** `repeating_the_wide_rows_of_a_table_without_a_key_counts_them_in_pieces` in `testing/engine/tests/step_memory.rs`.

**Cost.** Under any budget, a tick of more than 2 MiB of long strings for such a table takes several lookups instead of one. The cost in time was not measured.

**Review.** Under 256 MiB and 2 GiB, batches of 8 to 17 MB inserted and deleted duplicates, absent rows, nulls, arrays, equal numbers in different forms and rows of 2.6 MB.
The table and two views matched a model throughout, and after a kill. On a busy machine the heap of the test grew by at most 133 MiB in ten runs, where 160 are allowed.

## Rows that are in many runs

**Cause.** A build whose allocator recorded every large block showed that one piece of 2 MiB was still read from every run at once. The lookup pinned up to 32 pages of 1.6 MB, and unpacked 35 MiB of rows from them.
Pinned pages cannot be evicted, so they took the room that had been made for the input.

**Fix.** Each piece is counted one page at a time (`count_by_page` in `crates/dataflow/src/arrangement/snapshot.rs`). The counts of the pages add up to the same.
With ten attempts for each session instead of five, on a very busy machine, four runs peaked at 290 to 358 MiB before the fix, and four at 219 to 250 MiB after it.
A tick with at most 2 MiB of long strings is still counted in one lookup.

**Test.** `counting_wide_rows_that_many_runs_repeat_pins_one_page_at_a_time` in `crates/dataflow/src/arrangement/tests.rs`.

**Cost.** Pages that were evicted after the search found them are read again one after another. The eight runs took about as long with the fix as without it.

**Review of the second fix.** Under 256 MiB, 188 batches and statements inserted, deleted and updated repeated rows of up to 400 kB, with and without a retention, and the process was killed eight times.
The table and a view matched a model in all 62 comparisons, and the peak was at most 277 MiB. By the code, a count does not depend on how the hits are grouped, and only a table without a key reaches the assertion.
