# A percentile read the wide values of all its groups at once

**How it showed.** A batch of 55 kB that touched 8,000 groups of 40 kB texts took a process with `--memory 1GiB` to 2,200 MiB.

**Cause.** The operator looked up the old results and the small groups of a whole part at once. A search backwards also gathered up to 8,192
rows of each run.

**Fix.** It works in batches of groups, which are halved until they fit. A small group of wide values is searched like a large one, and a
search backwards only counts the rows that it passes.

**Test.** `percentiles_read_the_wide_values_of_many_groups_in_batches` in `testing/engine/tests/step_memory.rs`.

**Cost.** A search backwards reads its last few rows twice.
