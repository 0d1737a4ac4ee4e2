# A checkpoint lost changes of a view once its history had spilled

**How it showed.** After a crash amid a flood of errors, a view that only copied a table was stopped with "a view lacks a row that it lost". Errors turned out to play no part, except that they filled the memory for history.
Under `--memory 256MiB`, a producer sent 73,950 rows of 300 bytes in 26 s, and the server was killed. A subscriber that resumed from before the first row got 71,550 of them, and no error. Release 0.1.0 sent them all.

**Cause.** It came with the fix of [memory-16](bug-memory-16-history-of-small-changes.md), which replaces an update by another object when it spills. A checkpoint writes a view's updates in groups, and the next one
recognized a group by its last update alone.

- If that update had spilled, the group was taken to be a part of the next one. The next one's piece was reused for both, so the first group's updates were left out.
- If only earlier ones had spilled, the old piece was reused although the manifest listed their runs. Loading then gave those runs to later updates.

A restart from such a checkpoint had a wrong history. If the damage was later than the history's base, the view's content was wrong too.

**Fix.** The ledger records where each group begins, and which of its updates were in runs. A piece is reused only if both are as they were (`crates/cluster/src/checkpoint/save.rs`). No format changes.

**Test.** `a_history_is_loaded_as_it_was_although_some_of_its_updates_have_spilled_since_an_earlier_checkpoint` in `crates/cluster/src/checkpoint/tests.rs`.

The case above then sent every row, under budgets of 32, 64 and 256 MiB, each of which had lost some.

**Cost.** A group is written again whenever some of its updates have spilled. The ledger takes a few dozen bytes more for each group.

**What remains.** Loading does not notice a checkpoint that was written with this bug. No release wrote one.

**Review.** `a_history_is_loaded_as_it_was_whatever_happens_to_it_between_saves_and_restarts` interleaves small, large, empty and error updates with spills, trims, rebases, pins, saves and restarts.
It passed with 300 seeds, and keeps four of them. It fails if either half of the fix is taken out.
Real processes were also killed 46 times under budgets of 32 to 256 MiB, while resumed subscriptions, `as_of` reads and a PostgreSQL sink were compared with a model. That ran on `serve`, on one shard and on two,
and included restarts from partial checkpoints, wiped workers and killed gateways. No answer was wrong. On `serve`, the build before the fix gave thousands of wrong answers under the same load.
We read the other things that a checkpoint or a feed recognizes by address: bases, runs, pages, indexes, stripes of directories, chunks of the outbox and cached encodings. We found none with the same mistake.

A later search for its like made twelve runs, with about 9,800 batches and 48 faults, under budgets of 64 and 128 MiB. Batches had up to 20,000 rows, and rows up to 800 KB.
Resumed subscriptions, `as_of` reads, ad-hoc queries, a PostgreSQL sink, two Kafka sinks and an archive were compared with an exact model.
The runs covered `serve`, replicas of two and three processes, and up to three shards. The faults were kills, wiped workers, full disks of workers, gateways and `serve`, `resize` and `reshard`, in three runs while definitions changed.
No answer was wrong, while a build from before the fix gave thousands of wrong ones. One overloaded run ended while its PostgreSQL sink was still behind. The search found [found-720](bug-found-720-read-of-a-view-that-was-emptied.md) and [found-721](bug-found-721-busy-sink-says-records-are-lost.md).
