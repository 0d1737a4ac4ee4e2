# A flood of errors in two views suspended a third

**How it showed.** Under `--memory 512MiB`, two views raised about 24 and 22 MB of errors, and the first was suspended. A view of another table gained 300 errors in each batch meanwhile, and was suspended at 1,200.
The process peaked at 210 MiB. So a token that could only insert into one table stopped a view of another.

**Cause.** It came with the fix of [found-580](bug-found-580-errors-of-hundreds-of-views.md). Until the log had suspended the first view, no view could gain over 16 KiB of errors, however few views there were and however large the budget.

**Fix.** The views that have errors share a sixteenth of the limit on errors while there is no room, and each gets at least the 16 KiB (`crates/cluster/src/replica/held_errors.rs`). Three views get 680 KiB each under the least limit.

**Test.** `a_flood_in_two_views_does_not_cost_a_third_that_gains_a_thousand_errors_meanwhile` in the same file.

**Cost.** A flood may hold 2 MiB more of errors under a budget of up to 512 MiB, and a 256th of a larger one.

**What remains.** A view that gains more than its share during another's flood is still suspended, as the contract says.

**Review.** Under `--memory 512MiB`, two views were flooded until both were suspended, while four views of another table gained 2,600 errors each. Those four ran on, and were right once the bad rows were deleted.
The process peaked at 244 MiB. A share is reckoned when a view gains errors, so views that begin to gain them one after another can together take a few times the cost above. That was read and not run.
