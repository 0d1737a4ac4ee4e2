# A resumed subscription got another view's changes

**How it showed.** Two views swapped names. A client that resumed afterwards was sent the new view's changes on top of the old view's rows, and was wrong for good.

**Cause.** A client resumes by name, but history belongs to a view's id, and nothing recorded when a view took its name. A subscription that stayed connected
followed the renamed view, so its client changed views at the next reconnection, however much later.

**Fix.** A position in the log now says when each renamed view took its name (`crates/log/src/view_names.rs`). An earlier `after` or `as_of` gets 410. A subscription
ends with `history_gone` when another materialized view takes one of its names, and before it declares that time complete.

**Test.** `nobody_resumes_or_reads_the_past_of_a_view_under_a_name_that_it_did_not_have` in `testing/program/api/views.rs`.
`a_subscription_and_its_grant_follow_a_renamed_view_that_is_built_again` relied on the faulty behaviour, and now gives the former name to a table.

**Cost.** Every subscription now waits until its gateway has read the log as far as its views, as those of tokens already did. It ends if the gateway cannot for 5 s.
Snapshots have the new field `Position.view_names`. Until an upgrade is finalized it is not stored, so a gateway that restarts may forget a renaming.
