# Twelve workers copied very long rows at once

**Who found it.** The tester of stress (a model).

**How it showed.** A purge among rows of 15 MB took 695 to 881 MiB of 512.

**Cause.** Of 781 MiB that were allocated, 262 were in key tables, which gave way only after a write and were then kept for their readers. Most of the rest were copies in the hands of workers and merge threads.

**Fix.** A key table reserves room before it takes long rows, or gives way first. Threads take turns while such rows are about (`crates/memory/src/long_rows.rs`). The case peaks at 465 MiB.

**Test.** `a_key_table_gives_way_before_it_takes_a_long_row_that_it_has_no_room_for` and `threads_take_turns_only_once_a_long_row_has_been_met_and_no_more_than_fit`.
