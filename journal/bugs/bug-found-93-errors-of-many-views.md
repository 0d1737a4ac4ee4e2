# The errors of many views took twice the budget

**How it showed.** Under `--memory 512MiB`, 30 views that each raised 150,000 different errors took the process to 1,190 MiB.

**Cause.** The limit of [memory-07](bug-memory-07-errors-pile-up.md) held for each view alone.

**Fix.** The errors that all of a replica's views hold, or have held in the last 70 s, may take a sixteenth of the budget. Beyond that, the view with the most is suspended
(`crates/cluster/src/replica/held_errors.rs`). A view's first content counts too. Errors that have yet to be reported may take an eighth, and while they do,
a view fails if it raises over 256 KiB more at one time.

**Test.** `errors_of_many_views_suspend_those_with_the_most` in `crates/cluster/src/tests/local.rs`.

**Cost.** A view that is within its own limit can be suspended, and so can one whose different errors keep coming and going.

**Review.** Many views that each raise a few hundred kilobytes of errors in every batch still overran the budget, which was [found-580](bug-found-580-errors-of-hundreds-of-views.md). Under 256 MiB, 30 views that each raised 2 MB a batch peaked at 216 MiB, and a backfill of 60 views over thousands of bad rows at 225 MiB.
