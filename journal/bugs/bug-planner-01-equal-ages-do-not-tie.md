# Equal ages did not tie

**Found by** the tester of the planner (a model).

**How it showed.** A rank by `extract(epoch FROM now()) - queued` told 17 from 17.0.

**Cause.** The planner sorts by the time in place of the age, and dropped the canonical form of that key.

**Fix.** The new key is made canonical.

**Test.** `equal_ages_tie_whatever_their_scale` in `testing/engine/tests/writes/values.rs`.
