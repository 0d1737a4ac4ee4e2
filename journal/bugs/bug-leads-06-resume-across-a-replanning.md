# A subscriber that resumed across a replanning kept an error for good

**How it showed.** A row on which only the old plan failed arrived between the comparison of the two plans and the switch. A subscriber that resumed from there never saw the error retracted.

**Cause.** The switch commits later than the last time that was compared, but the new plan's history stood for the name at all times. The switch was also made with no comparison at all
if the gateway had not heard of the old view.

**Fix.** The switch waits until there is something to compare, and carries the range that was compared (`Edit::PlansAgreed`). A time before the switch and outside that range gets 410.

**Test.** `a_name_has_no_past_at_the_times_at_which_its_two_plans_were_not_compared` in `crates/cluster/src/tests/local.rs`.

**Cost.** A subscriber that lost its connection in the moment before a switch has to start again. The new edit is written only once an upgrade has been finalized.
