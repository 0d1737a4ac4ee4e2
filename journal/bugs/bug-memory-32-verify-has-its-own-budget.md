# `VERIFY` had a budget of its own

**How it showed.** Under `--memory 256MiB`, `VERIFY` of a view of a million distinct texts took the process to 350 MiB.

**Cause.** Its engine had a fixed 512 MiB, and failed only at 2 GiB. So did the engine that computes an archive's lost windows.

**Fix.** Both use the process's own budget, so their pages and those of the views spill together. They fail as soon as the process
is short of memory, which is before a view would be suspended for a shortage that is not critical.

**Test.** `a_recomputation_takes_its_memory_from_the_budget_of_the_process` in `crates/cluster/src/tests/local.rs`.

**Cost.** Under a small budget a check spills sooner, to the node's data folder, and in one process it can evict the views' pages.
