# A role without `LOGIN` is refused a lookup at the moment that its table's retention is altered

**How it showed.** A role that may not send SQL read a table by its key while the table's retention was altered 32 times. Of about 530 reads, 29 got 403, "this token's role may not send SQL". The same read succeeds a moment later.

**Cause.** At the time of the alteration a worker may still publish the former index, so the lookup is left to a dataflow, which that role may not run.

**At first.** No fix has been tried. It was found in the review of [found-735](bug-found-735-former-catalogs-overran-the-budget.md), and is older than that fix.

**The fix in 0.4.0.** (K62) Such a role tries the lookup again at up to three later ticks. The test is `a_role_without_login_can_look_up_rows_at_the_tick_that_alters_or_purges_their_table`.
