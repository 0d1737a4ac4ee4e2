# Repeating the wide rows of a table without a key can overrun a budget of 256 MiB

**This bug is partly fixed.**

**How it showed.** Under `--memory 256MiB`, six sessions that inserted the same 12 MB of wide rows again and again took the process to 298 to 369 MiB, where 281 are allowed. The same batch of 19 MB, sent repeatedly, took it to 366 MiB.

**Cause.** A table that has no key and is not append-only counts the copies that it holds of each row that arrives. It did so for a whole tick at once, which read each row from every run that had it, with all their pages.

**Fix.** It counts rows with 2 MiB of long strings at a time (`count_held` in `crates/dataflow/src/operators/table.rs`). The batches now peak at 240 MiB.

**What remains.** The six sessions peaked at 232 to 273 MiB in four runs, but at 297 and 302 MiB in two, on a machine so busy that the replica fell seconds behind. Every acknowledged row was there in the run that counted them.
No profile of those runs was taken. `testing/known_issues/found/found-640-equal-wide-rows-without-a-key.py` has that load.

**Test.** `repeating_the_wide_rows_of_a_table_without_a_key_counts_them_in_pieces` in `testing/engine/tests/step_memory.rs`.

**Cost.** Under any budget, a tick of more than 2 MiB of long strings for such a table takes several lookups instead of one. The cost in time was not measured.

**Review.** Under 256 MiB and 2 GiB, batches of 8 to 17 MB inserted and deleted duplicates, absent rows, nulls, arrays, equal numbers in different forms and rows of 2.6 MB.
The table and two views matched a model throughout, and after a kill. On a busy machine the heap of the test grew by at most 133 MiB in ten runs, where 160 are allowed.
