# Bundles of small changes

## The problem

Under Marrow's views, [the last minute of small changes](one-tree-of-reservations.md#what-is-left) was the largest item in memory: 186 MiB in a budget of 1 GiB. An update of under 2 KiB is not worth a block
of the disk, and takes 160 bytes besides its rows. Nothing could reclaim that, so the process slowed its input or stopped views.

## The options

| option | outcome |
| --- | --- |
| Spill each update's rows into a shared block. | Not built. The 160 bytes would stay, for each of up to 800,000 updates. |
| Spill whole groups of updates. | Not built. A subscriber that resumes, and every read of an earlier time, would wait for the disk under the view's lock. |
| Compress whole groups, and keep them in memory. | Chosen. Nothing can fail, and checkpoints and messages keep their formats. |

A bundle keeps each update's time and checksum beside the compressed rows, so trimming and comparing replicas unpack nothing. Only updates up to the base are bundled, so a read of the latest content unpacks nothing either.
Bundling begins when the loose updates pass a sixteenth of the budget, or a 128th in a full process. Marrow's views do not reach a sixteenth of 5 GiB.

## Figures

They are single runs of a development build, on a machine with four or more runnable threads for each core. Ticks are fewer there, and so are updates.

| Marrow's views at 50,000 scans a second | before | after |
| --- | --- | --- |
| Peak in 1 GiB | 1,075 MiB, with 12 workers, on an earlier day | 894 MiB, with 6 workers. The longest receipt took 0.6 s. |
| Peak in 512 MiB, side by side, with [input stopped at 5% over](bugs/bug-memory-33-marrow-under-a-small-budget.md) | 566 MiB | 542 MiB |
| CPU for a scan in those two runs | 32 µs | 30 µs |

A sampled profile in 512 MiB found 14 MiB of bundles and 5 MiB of loose rows. The two changes were not measured apart.

## What did not help

That profile had 282 MiB allocated and 477 resident. We gave all blocks of over 10 KiB to the C library's allocator, and trimmed it ten times a second. That left 277 allocated and 486 resident.

## What is left

The updates after the base stay loose. They are bounded for each view by the rule for moving the base. A gateway is sent a whole history unbundled, and bundles it within half a second.
