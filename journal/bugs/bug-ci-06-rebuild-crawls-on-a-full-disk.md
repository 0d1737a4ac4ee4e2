# After a purge on a full disk, views did not answer until room was freed

**Found by** CI.

**How it showed.** `filling-disk-1` waited 200 s for its view. The backfill stood at 1% with both workers busy.

**Cause.** Merges wait on a full disk, so a worker had 79 runs. A scan merged them in small pieces, and came back to a page of each run up to three times for a piece.
Pages that could not be written took up the memory, so every visit read the disk: 11 GB in 21 s, for a table of 400 MB. Stack traces showed both workers there.

**What failed.** Sparing the last 16 MiB of pages that were read changed nothing. One page of each run is about 100 MB.

**Fix.** While the disk refuses writes, a scan reads one run after another. If rows may cancel, or [the state is ordered](bug-warden-01-full-disk-repeats-rows-of-a-window.md), it merges pieces of up to 8 MiB, which still reads each page several times.

The merges of slabs did not wait for room as others do, and took a table without a key to 703 MiB of 256. They wait now.
A start on each of five sizes of disk then answered within 4 s and 231 MiB.

**Test.** `a_scan_on_a_full_disk_reads_each_page_about_once_if_no_rows_cancel` and `a_scan_on_a_full_disk_merges_rows_that_cancel_in_few_pieces` read their runs 14 times without the fix.
`a_large_seal_waits_while_the_disk_is_full` fails without its own. `filling-disk-1` passed 14 times of 14.
