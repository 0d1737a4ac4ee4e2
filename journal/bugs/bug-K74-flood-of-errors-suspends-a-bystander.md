# One view's flood of errors got another suspended

**Found by** the author of the manual (a model).

**How it showed.** During a flood in two views, a third was suspended for gaining 1 MB of errors.

**Cause.** While there was no room, the views shared only a sixteenth of the limit.

**Fix.** A view that holds no more than an equal share of the whole room is spared (`crates/cluster/src/replica/held_errors.rs`). That is 10 MB in this case.

**The rest is open.** Errors do not spill from the feeds, so a share is small if a thousand views have errors or the process is at its limit. One tick may still bring a view only 256 KiB of them during a flood. A shared operator that fails has no output for any of its views.

**Test.** `a_flood_in_two_views_does_not_cost_a_third_that_stays_within_an_equal_share`.
