# A lookup could take 512 MiB on each thread

**How it showed.** Eight queries by a limited role, which ran as lookups, took 1,900 MiB under `--memory 512MiB`.

**Cause.** The operators of a lookup had the working memory of an unbounded budget.

**Fix.** They may reserve 16 MiB. A lookup that needs more runs as a dataflow, under the process's budget and the role's limit.

**Test.** `lookups_that_would_need_much_memory_are_left_to_the_workers` in `testing/program/api/intruders.rs`.

**Cost.** None.
