# A replay overran the memory of a second process

**Who found it.** A tester of the fixes (a model).

**How it showed.** It took 585 MiB of 256 when only its disk was short.

**Cause.** The replay looked only at the first process.

**Fix.** It is paced by every process's last report.

**Test.** None in CI.
