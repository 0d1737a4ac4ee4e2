# A replay overran the memory of a second process

**Who found it.** A tester of the fixes (a model).

**How it showed.** It took 585 MiB of 256 when only its disk was short.

**Cause.** The replay looked only at the first process.

**Fix.** It is paced by every process's last report.

**Test.** `a_replay_goes_by_the_process_that_has_the_least_room`, which fails if only the first process counts. It tests the rule, and starts no second process.
