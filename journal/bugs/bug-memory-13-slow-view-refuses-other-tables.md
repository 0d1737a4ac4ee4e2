# A slow view with another on top of it held back other tables

**How it showed.** With two of three views stuck on one `INSERT`, a backlog for an unrelated table got 429 for minutes, and `/readyz` got
503.

**Cause.** Input and readiness always waited for the median view, whatever it was doing and whichever tables it read.

**Fix.** A view counts for no median once it has been on one tick for 13 s, if its tables have had no large load for 10 s and some other
view keeps up. Views that go on completing ticks still count, since that is what an overload looks like.

**Test.** `most_views_being_stuck_on_an_old_load_does_not_hold_back_the_tables_of_one_that_keeps_up` in
`crates/log/src/flow_control/views_tests.rs`.

**Cost.** None. Heavy input still waits for those 13 s.
