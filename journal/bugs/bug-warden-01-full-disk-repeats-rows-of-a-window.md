# On a full disk, a scan of `lag` counted rows twice

**Found by** the tester of the operator's tools (a model).

**How it showed.** While the disk refused writes, a query or a new view over a view with `lag` counted 137,224 rows for 118,100. The new view stayed wrong after a restart. No release has this bug.

**Cause.** The fix of [ci-06](bug-ci-06-rebuild-crawls-on-a-full-disk.md) read one run after another if no rows could cancel, so the copies of a row came in several pieces. A short window emits every stored copy of a row for each piece that has it.

**Fix.** Ordered state, which is all that windows, ranks and top-k with several winners keep, is always merged. The readers of other state add their pieces up, as they already had to where some rows are coded. On a full disk, a scan of ordered state can be as slow as in ci-06's case of rows that cancel.

**What failed.** We first deleted the shortcut altogether. That brought ci-06 back: `filling-disk-1` waited 200 s for its view in 6 runs of 24, `filling-disk-0` in 1 of 12, and CI failed too. Four quick runs had passed, and a summary of the long ones showed only the passes. With the present fix each passed 30 runs of 30.

**Test.** `a_scan_on_a_full_disk_gives_all_the_copies_of_an_ordered_row_in_one_piece`, which fails without the fix. The tester's script passes.
