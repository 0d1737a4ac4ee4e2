# On a full disk, a scan of `lag` counted rows twice

**Found by** the tester of the operator's tools (a model).

**How it showed.** While the disk refused writes, a query or a new view over a view with `lag` counted 137,224 rows for 118,100. The new view stayed wrong after a restart. No release has this bug.

**Cause.** The first fix of [ci-06](bug-ci-06-rebuild-crawls-on-a-full-disk.md) read one run after another if no rows could cancel. That broke the cursor's rule that all the copies of a row are in one piece. A short window emits every stored copy of a row for each piece that has it.

**Fix.** The shortcut is deleted, so no reader can be misled by it. Coded rows are scanned apart from plain ones too, but a window's state is never coded. On a full disk a scan reads each page several times, and a part of `filling-disk` takes about 10 s longer.

**Test.** `a_scan_on_a_full_disk_gives_all_the_copies_of_a_row_in_one_piece`, which fails without the fix. The tester's script passes.
