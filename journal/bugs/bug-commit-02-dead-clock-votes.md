# The clock of a dead witness went on voting

**How it showed.** A witness was stopped while its clock was a day ahead. Long afterwards another's was ahead for 3 s, and
every row expired.

**Cause.** A sample never expired.

**Fix.** A sample counts for 3 s. See [commit-07](bug-commit-07-clock-source.md), and [commit-04](bug-commit-04-skew.md) for
how time goes on with two witnesses.

**Test.** `the_clock_of_a_dead_witness_has_no_vote` in `crates/quorum/src/clock.rs`.

**Cost.** None.
