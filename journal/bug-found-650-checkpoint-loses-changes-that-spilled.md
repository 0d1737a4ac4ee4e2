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
