# No test showed that a standby steps in for a leader that cannot hear a writer

**How it showed.** The simulation did not catch the mutant `standby-ignores-overlooked-segments` in some 2,100 schedules, which are more than CI runs. The rest of its 4,000 were not run. The product was right.

**Cause.** The simulation meets the case only by chance, and no other test was named for it. It is not known when the simulation stopped catching the mutant.

**Fix.** A test links a writer to the standby alone, and the mutant now names that test.

**Test.** `a_standby_steps_in_for_a_leader_that_cannot_hear_a_writer` in `crates/log/src/tests/admission.rs`, which fails under the mutant.

**Cost.** None.
