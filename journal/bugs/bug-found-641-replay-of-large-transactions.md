# The replay of many large transactions overran a budget of 256 MiB

**How it showed.** Under `--memory 256MiB`, six sessions committed about 20 transactions of 12 MB, and the process was killed. In two runs of five its restart peaked at 284 MiB, where 281 are allowed.
About 57 MiB of each figure here are the pages of a development build's program. Every row was there.

Much of the variation came from the load, so one such data folder was kept, and a copy of it was started again and again. All 23 starts peaked at 249 MiB or more, and four at 284 to 314 MiB.

**Cause.** A build whose allocator recorded every large block showed that most of the peak was not the replay. It was 120 to 135 MiB of pages, which the replica had read from its checkpoint to sample the table's rows.
State may grow into whatever is free unless [large input is expected](bug-found-353-heavy-input-of-wide-rows.md), and only a gateway, or a replica that applied a large tick, said that it was.
So the pages took all the room before the first such tick, while the readers of the log held 34 to 46 MiB of rows and went on to copy them. Compaction, which replays the log by itself, never asked for room.

**Fix.** In `serve`, each large segment that the sequencer or its compaction reads lowers the share of state, as a large batch does (`crates/log/src/reported_reads.rs`).
A sequencer reads every segment since the last snapshot before it answers, and a replica needs its answer before it loads any state. In a cluster, compaction does not share a process with a replica, and nothing has changed.

The same folder now peaks at 196 to 215 MiB in 17 starts, and the original load at 170 to 189 MiB in three runs. After 420 to 490 MB in batches of 7, 12 or 19 MB, twelve starts peaked at 237 to 260 MiB.
Before the fix, those folders peaked at 247 to 267 MiB.

**Test.** `a_restarted_sequencer_reports_the_large_segments_to_be_replayed_before_it_answers` in `crates/log/src/tests/wide_rows.rs`. `pages_make_way_for_a_large_input_before_it_is_copied` covers the lower share.
No test covers that `serve` connects the two, since the peak depends on timing.

**Cost.** Under less than 2 GiB, less state is cached until 15 s after the last large segment of a replay. On a busy machine the kept folder took 3 to 6 s to answer, where it had taken 2 to 6 s, and 1.5 s more on average.

**Review.** The wrapper passes on every method but `get_shares`, whose default is what a local folder uses too. Under 256 MiB, 36 batches of 12 MB were loaded on a very busy machine, five times with the fix and six times without it.
They took 30 to 51 s with it and 20 to 49 s without, with medians of 34 and 30 s. Up to two batches got 429 either way, no view was suspended, and every row was there after a kill.
The restarts peaked at 184 to 291 MiB with the fix, and 269 to 297 MiB without it. The overrun that remains is [found-752](bug-found-752-long-load-beside-a-large-view.md).
