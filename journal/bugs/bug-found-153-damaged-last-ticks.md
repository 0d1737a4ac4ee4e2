# A bad sector at the end of the ticks was taken for a torn write

**How it showed.** After a power cut, the last sector of `serve`'s ticks read as zeros. It started without a word, and with 54 of 69 acknowledged rows.
[commit-10](bug-commit-10-bad-sector.md) had left this case.

**Cause.** Only the count of ticks can tell a damaged last tick from a torn one, and [it was not synced](../a-torn-tick-or-a-damaged-one.md).

**Fix.** The count is synced before the tick is shown to anyone. So the server refuses to start, and names the tick.

**Test.** `a_tick_is_not_shown_unless_its_count_has_been_synced` in `crates/log/src/local/tick_files.rs`.

**Cost.** In `serve`, each tick takes two syncs and not one, so an acknowledgement waits for one more. A cluster is not affected.
