# Kills from outside left a healthy view suspended

**How it showed.** A server that was killed several times during one long step suspended the view, which stayed so until an administrator
resumed it.

**Cause.** The record of crashes cannot tell a kill from outside from one that the view causes, and a suspension lasted for good.

**Fix.** The suspension's reason states a pause, after which any gateway resumes the view. The pause is 15 s at first, and grows to a day if
the node keeps dying in it. An administrator's `SUSPEND` replaces such a suspension, and so ends the attempts.

**Test.** `a_view_that_was_suspended_for_kills_from_outside_resumes_by_itself_unless_an_administrator_objects` in
`testing/program/api/suspension.rs`, and `a_view_that_keeps_killing_its_node_is_tried_ever_less_often` in
`crates/dataflow/src/crash_record.rs`.

**Cost.** A view that really does kill its node does so again at each attempt, until it is suspended by hand, replaced or dropped.
