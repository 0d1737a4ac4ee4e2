# A backup that was over a week old forgot every producer

**How it showed.** After such a restore, a batch that the backup held was applied again when it was resent.

**Cause.** Idleness was measured in commit time, which leaps to the present at a restore and after an outage.

**Fix.** A producer is forgotten only after a week of running time. A tick that release 0.1.0 wrote may apply a sequence
that this release still remembers, so the ledger accepts that for a producer that is over a week old.

**Test.** `an_outage_of_over_a_week_forgets_no_producer`, in `crates/log/src/tests/receipts.rs`.

**Cost.** None.
