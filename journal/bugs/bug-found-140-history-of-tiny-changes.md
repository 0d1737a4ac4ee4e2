# Changes that are too small to spill filled the memory

**How it showed.** After [memory-16](bug-memory-16-history-of-small-changes.md) was fixed, 300 views of one row of 800 bytes, which was upserted once a tick,
took a process with `--memory 256MiB` past 281 MiB in a few seconds.

**Cause.** An update of under 2 KiB is not spilled, and nothing counted it.

**Fix.** While a process is over its budget, the updates that cannot spill may take half of it. The views with the largest histories are stopped until the rest fit,
and a replica then has them suspended. The same case now takes 227 MiB.

**Test.** `changes_that_are_too_small_to_spill_stop_the_views_with_the_most` in `crates/cluster/src/feed/large_tests.rs`.

**Cost.** Views are suspended where the process used to pass its budget. A gateway with a smaller budget than the workers may stop a view for its own clients alone.

**Review.** Under 256 MiB, 400 views each listed eight narrow rows, all of which were upserted 859 times in 45 s. The peak was 204 MiB, and 173 MiB after a kill and a restart.
