# A view's errors piled up without limit

**How it showed.** Three million rows that each raised an error of their own, in batches of 20,000, took a process with `--memory 512MiB` to
2,250 MiB, and the view was never suspended.

**Cause.** The limit of 32 MiB was applied to the errors of one tick. The errors that a view holds are in its feed, where they never spill.

**Fix.** A replica counts the different errors that each view holds, beginning with those in its restored feed, and fails the view at the
tick that would pass the limit (`crates/cluster/src/replica/held_errors.rs`).

**Test.** `errors_that_pile_up_over_many_ticks_and_a_restart_suspend_their_view_but_repeated_ones_do_not` in
`crates/cluster/src/tests/local.rs`.

**Cost.** A hash and a count for each different error.
