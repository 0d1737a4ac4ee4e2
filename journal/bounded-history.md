# Memory and disk have to level off

**Problem.** With rows expiring as fast as they arrive, nothing may keep growing: not arrangements, feeds, checkpoints, the
log, or etcd.

**What bounds each.**

| what | by |
| --- | --- |
| arrangements | merges, which each reader holds back only to the time that it is working on (`arrangements.md`) |
| a reader that is stuck | its view's or query's budget of work or time, after which it is dropped (`docs/reference/contract.md`) |
| feeds | 68 marks; a subscriber is only a position, and holds nothing (`feeds.md`) |
| checkpoints | the last two, in files that are rewritten once half dead (`checkpoints.md`) |
| segments, ticks and tables | folds and sweeps; a cell that is silent for 30 s pins nothing (`folding-into-parquet.md`) |
| etcd | trimmed ticks, and its own compaction to 1,000 revisions |

**Measured.** `referee/run --rate 50000 --warmup 180 --seconds 420 --lateness 60 --retention 75 --max-rss-growth 1.1
--max-p99-ms 1000` on an 8-core VM, at 71f05ff and again just before 87f22d1. All four passed. Disk is `du` every 10 s, over each third of the 420 s.

| | p99, ms | cores | memory, MB, first and last | its growth | disk, MB: mean (peak) of each third |
| --- | --- | --- | --- | --- | --- |
| one process | 112 | 1.5 | 1,122 and 1,167 | 1.01 | 778 (886), 761 (851), 788 (933) |
| again | 109 | 1.4 | 1,140 and 1,248 | 1.01 | 787 (904), 805 (957), 826 (922) |
| `--nodes 12` | 197 | 3.6 | 2,818 and 3,210 | 1.02 | 2,095 (2,384), 2,112 (2,297), 2,115 (2,213) |
| again | 115 | 3.3 | 2,779 and 3,228 | 1.02 | 2,112 (2,368), 2,222 (2,458), 2,234 (2,347) |

Of one process's disk, segments were 57 MB and tables 81 throughout. All the swing is checkpoints, 500 to 700 MB.

The cluster passed, but gained 1 MB a second, which could have been a leak. So we gave it 25 minutes of the same load, from
`deltaflow bench --nodes 12` at 71f05ff. Each entry is one node's MB of memory and of disk:

| seconds | a worker | a gateway | a store | the leading sequencer | an etcd member |
| --- | --- | --- | --- | --- | --- |
| 180 | 797, 650 | 364, 0 | 55, 156 | 167, 0 | 65, 126 |
| 600 | 893, 683 | 371, 0 | 75, 149 | 103, 0 | 80, 130 |
| 1,020 | 953, 663 | 386, 0 | 94, 150 | 182, 0 | 75, 130 |
| 1,440 | 956, 677 | 390, 0 | 97, 151 | 181, 0 | 92, 130 |

It levels off after about a quarter of an hour. We did not find out what the worker's last 150 MB are.

**A run that failed.** The first try of the one process, at 969acd2 on a 32-core machine under a load of over 100, was declared
invalid, with p99 at 61 s and growth of 1.13. Memory was flat (1,519 to 1,639 MB) until the engine got too few cores to keep up,
and grew only from then on. Its disk stayed flat.
