# Compaction applied two million upserts at once, whatever the budget

**How it showed.** Random upserts to a table of 25 columns took a server with `--memory 512MiB` to 1,000 MiB, and killed up to five restarts.

**Cause.** The limits on deferred changes were constants, and counted a quarter of what narrow columns take in memory.

**Fix.** Compaction works in steps whose rows take at most a sixteenth of the budget in memory. Its buffers and its concurrency follow from that, and
deferred changes are applied once they fill half a step. A larger pile, as an earlier release may have left, is applied step by step.

**Test.** `changes_are_deferred_and_applied_in_steps_that_suit_the_memory_budget` in `crates/log/src/tests/wide_rows.rs`.

**Cost.** With little memory, a large table whose keys are upserted at random is rewritten more often, so compaction writes more and may trail
further.
