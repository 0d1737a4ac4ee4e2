# Checking the promises

[The history checker](../testing/promises/README.md) was written from the documents alone, and judges what clients saw against [a list of promises](../testing/promises/PROMISES.md).
[The last section](#the-runs-on-9621a35d) has its latest runs, of which one failed. Two others have those [since 0.4.0](#from-040-to-050) and [since 0.2.0](#from-020-to-030). The rest are all its runs during the round of fixes, failures included. Each used a debug build, unless it says otherwise, on a machine that was often overloaded about five times.

**On the mended code no run that was judged found a lost row or a crash. One run on fbd25dd5 found a wrong answer, and two on 2fc83328 each found a bug. All three have been fixed.** In one of those two, the views of a cluster with two shards stopped
and did not recover. In the other, a subscriber was told that a view had been dropped, when it had only been suspended and resumed.
The runs from 362a355c to c6e07695 reported no violation. But one of them passed only narrowly, and showed that a slow worker could hold up every view after a `PURGE`. That has been fixed too.
On c6e07695, 18 runs of the history checker and 9 of the fault suite reported no violation.
On fbd25dd5, one lookup that overlapped a change of retention had expired rows ([found-530](bugs/bug-found-530-lookup-overtaken-by-a-retention.md)). That race was older than the last fixes, and no earlier run had met it.
On dcd3ce08, which has the fixes of found-530 and [found-531](bugs/bug-found-531-caught-up-at-a-checkpoint-of-the-last-tick.md), 16 runs of the history checker and 5 of the fault suite reported no violation.
An earlier set of runs on dcd3ce08, with seeds from about 843, was interrupted, and its results were lost.
On 869b8a12, which also has the fixes of found-560, 561, 562 and 570, six runs of the history checker and three of the fault suite reported no violation, and **one run of the history checker failed**.
One of its clients never finished. The evidence points to a flaw in that client, which has since been mended ([found-590](bugs/bug-found-590-a-lost-cancel-hangs-the-checker.md)). No run there found a lost row, a wrong answer or a crash.
These workloads do not send the long values or the hand-made LZ4 frames that those four fixes concern, so they check only that the fixes broke nothing else.
On 54381183, with a release build, eight runs of the history checker reported no violation, and **one failed**: an alteration was refused as a conflict that it did not have ([found-671](bugs/bug-found-671-unrelated-definitions-fail-an-alteration.md)).
The logs of another showed [found-673](bugs/bug-found-673-repeated-purges-replay-ever-more.md). No run there found a lost row, a wrong answer or a crash.
On b2911efe, with a release build that had all the fixes until then, eight runs of the history checker and three of the fault suite reported no violation, and none was repeated.
Their workloads were not changed for the last fixes, so they mainly check that those broke nothing else.
On f5f2a291, three runs of the history checker reported no violation. With a release build, eight more, three of the fault suite and three [one-off runs](#one-off-runs-on-f5f2a291) then reported none either.
**One further run could not start**, and two of the eight were weak, since the machine was overloaded up to 35 times. Nine known issues were tried, and **each still broke its promise there**.
On 2f2c6105, with a release build that has the round's last fixes, six runs of the history checker, three of the fault suite and three [one-off runs](#one-off-runs-on-2f2c6105) reported no violation, and none was repeated.
Their workloads were not changed for those fixes, so they mainly check that the fixes broke nothing else. The known issues were not tried again.
On 53539f9d, with a release build that also has the fix of [found-800](bugs/bug-found-800-unrelated-drops-fail-a-large-write.md), six runs of the history checker, three of the fault suite and four [one-off runs](#one-off-runs-on-53539f9d)
aimed at that fix reported no violation, and none was repeated. The known issues were not tried again.

What the earlier runs found has been mended. Subscribers lost their place in three ways, an interrupted rolling restart could not be finished, and two runs overran a small budget of memory.

## The verdicts

The *first* checker is the one that judged a913bc48. The *extended* one also has the triggers of the bugs that were fixed, and is the one in the project. No check was ignored or weakened.

| code | checker | options | faults | result |
| --- | --- | --- | --- | --- |
| about 81341ccf | first | `--shape cluster --seed 101 --seconds 150 --faults all --rate 4000` | 35 | No violation. |
| about 81341ccf | first | `--shape serve --seed 102 --seconds 150 --faults all --memory 256MiB --ddl-every 2 --rate 4000` | 7 | No violation. |
| c6e29cec | extended | `--shape shards --seed 103 --seconds 150 --memory 256MiB --ddl-every 2 --rate 4000` | 30 | **`resume` 5**: [found-01](bugs/bug-found-01-name-given-back.md). |
| c6e29cec | first | `--shape shards --seed 104 --seconds 150 --faults all --rate 4000` | 36 | **`live-resume` 1**: [found-02](bugs/bug-found-02-kills-drop-live-queries.md). |
| c6e29cec | extended | `--shape cluster --seed 106 --seconds 150 --faults all --memory 256MiB --ddl-every 2 --rate 4000` | 24 | No violation. |
| c6e29cec | extended | `--shape serve --seed 108 --seconds 40 --faults pause,kill --overlap 1 --rate 2000 --check-seconds 15 --self-test` | 3 | **`resume` 2**: found-01. The self-test caught 27 of 28 lies. |
| 3f7521df, mended | extended | `--shape shards --seed 109 --seconds 180 --faults all --memory 256MiB --ddl-every 1.5 --rate 5000` | 42 | No violation. |
| 3f7521df, mended | extended | `--shape cluster --seed 110 --seconds 120 --faults none --ddl-every 1 --rate 8000` | 0 | No violation. |
| 3f7521df, mended | extended | `--shape wide --seed 111 --seconds 180 --memory 256MiB --ddl-every 2 --rate 10000` | 52 | No violation. |
| 3f7521df, mended | extended | `--shape serve --seed 112 --seconds 150 --memory 256MiB --ddl-every 1 --rate 12000` | 9 | **`memory` 1**: found-03, below. |
| 210e1011, mended | extended | The same for 100 s, with `--check-seconds 5`, to compare its memory. | 7 | No violation. |
| a913bc48 | extended | The same as the last, twice. | 7, 7 | **`altered-resend` 293 and 263, `resumed-name` 11 and 10, `rewritten` 5 and 5, `sweep` 16 and 15.** |
| 210e1011, mended | first | `--shape cluster --seed 115 --seconds 150 --memory 256MiB --ddl-every 2 --rate 6000` | 52 | No violation. |
| 210e1011, mended | extended | `--shape root-shards --seed 116 --seconds 150 --faults all --memory 256MiB --ddl-every 2 --rate 4000` | 37 | No violation. |
| f74c0869 | extended | `--shape shards --seed 117 --seconds 150 --faults all --memory 256MiB --ddl-every 2 --rate 4000` | 23 | **A rolling restart could not be finished**: found-04, below. It was freed by hand after four minutes. No other violation. |
| f74c0869 | extended | `--shape cluster --seed 118 --seconds 140 --ddl-every 2 --rate 6000` | 45 | No violation. |
| 57878f6f | extended | `--shape shards --seed 201 --seconds 150 --faults all --memory 256MiB --ddl-every 2 --rate 4000` | 32 | No violation. |
| 57878f6f | extended | `--shape cluster --seed 202 --seconds 150 --faults all --rate 4000` | 38 | No violation. |
| 57878f6f | extended | `--shape serve --seed 203 --seconds 120 --faults all --ddl-every 2 --rate 4000` | 9 | No violation. |
| 57878f6f | first | `--shape cluster --seed 204 --seconds 120 --faults all --rate 4000` | 26 | **The run proves nothing**, since the checker failed when a process ended while it was looking at it. That has been mended. |
| 691ebac5 | extended | `--shape shards --seed 301 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 25 | No violation. |
| 691ebac5 | extended | `--shape cluster --seed 302 --seconds 150 --faults all --rate 4000` | 36 | No violation. |
| 691ebac5 | extended | `--shape serve --seed 303 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 11 | No violation. |
| 691ebac5 | first | `--seed 304 --memory 256MiB --rate 30000` | 33 | No violation. |
| 691ebac5 | first | `--shape shards --seed 306 --seconds 150 --faults all --rate 4000` | 38 | No violation. |
| 691ebac5 | extended | `--shape cluster --seed 307 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 22 | No violation. |
| 691ebac5 | extended | `--shape shards --seed 310 --seconds 150 --faults all --rate 4000` | 29 | No violation. |
| 691ebac5 | first | `--shape cluster --seed 311 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 22 | No violation. |
| 691ebac5 | first | `--shape serve --seed 312 --seconds 150 --faults all --rate 4000` | 7 | No violation. |
| 691ebac5 | extended | `--shape serve --seed 313 --seconds 150 --faults all --rate 4000` | 11 | No violation. |
| 691ebac5 | first | `--shape shards --seed 314 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 18 | No violation. |
| 691ebac5 | first | `--shape cluster --seed 315 --seconds 150 --faults all --rate 4000` | 36 | No violation. |
| 691ebac5 | first | `--shape serve --seed 316 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 7 | **`memory` 1**: found-03 again, below. |
| 691ebac5, with found-180 to 184 | extended | `--shape shards --seed 317 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 25 | No violation. |
| f6160400 | first | `--shape serve --seed 316 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 7 | No violation. This repeats the case of found-03 after its fix, and the peak was 135 MiB. |
| f6160400 | extended | `--shape shards --seed 501 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 26 | No violation. |
| f6160400 | first | `--shape cluster --seed 502 --seconds 150 --faults all --rate 4000` | 26 | No violation. |
| f6160400 | extended | `--shape serve --seed 503 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 7 | No violation. |
| f6160400 | extended | `--shape cluster --seed 504 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 39 | No violation. |
| f6160400 | first | `--shape shards --seed 505 --seconds 150 --faults all --rate 4000` | 36 | No violation. |
| 2fc83328 | extended | `--shape shards --seed 506 --seconds 150 --faults default,upgrade --rate 4000 --memory 256MiB --ddl-every 2` | not noted | **The views stopped and did not recover**: found-280, below. The history was not judged. |
| 2fc83328 | first | `--shape cluster --seed 507 --seconds 150 --faults all --rate 4000` | 33 | **`status` 1**: found-281, below. |
| 362a355c | first | `--shape cluster --seed 507 --seconds 150 --faults all --rate 4000` | 33 | No violation. |
| 362a355c | extended | `--shape shards --seed 601 --seconds 120 --faults default,upgrade --rate 4000` | 28 | No violation. |
| 362a355c | extended | `--shape shards --seed 700 --seconds 150 --faults default,upgrade --rate 4000 --memory 256MiB --ddl-every 2` | 32 | No violation. |
| 362a355c | first | `--shape shards --seed 701 --seconds 150 --faults all --rate 4000` | 30 | No violation. |
| 362a355c | extended | `--shape shards --seed 702 --seconds 150 --faults all --rate 4000` | 37 | No violation. |
| 362a355c | first | `--shape shards --seed 703 --seconds 150 --faults default,upgrade --rate 4000 --memory 256MiB --ddl-every 2` | 34 | No violation. |
| 362a355c | first | `--seed 705 --memory 256MiB --rate 30000` | 57 | No violation. |
| 362a355c | extended | `--shape cluster --seed 707 --seconds 150 --faults all --rate 4000` | 39 | No violation. |
| 362a355c | extended | `--shape serve --seed 709 --seconds 150 --faults all --rate 4000` | 11 | No violation. |
| 362a355c | first | `--shape cluster --seed 710 --seconds 150 --faults all --rate 4000` | 39 | No violation. |
| 362a355c | extended | `--shape cluster --seed 711 --seconds 150 --rate 4000 --memory 256MiB --ddl-every 2` | 35 | No violation. |
| 362a355c | first | `--shape serve --seed 712 --seconds 150 --faults all --rate 4000` | 7 | No violation. |
| 362a355c | extended | `--shape serve --seed 713 --seconds 150 --rate 4000 --memory 256MiB --ddl-every 2` | 14 | No violation. |
| 362a355c | first | `--shape serve --seed 714 --seconds 150 --rate 4000 --memory 256MiB --ddl-every 2` | 9 | No violation. |
| 362a355c | first | `--shape cluster --seed 715 --seconds 150 --rate 4000 --memory 256MiB --ddl-every 2` | 32 | No violation. |
| 362a355c | extended | `--shape shards --seed 717 --seconds 180 --faults old-machine,ambush,kill,kill-role,partition,empty-disk,upgrade --ddl purge,replace,constraint,truncate,suspend --ddl-every 1.5 --rate 4000 --memory 256MiB` | 38 | No violation, but **one replica stood still for two minutes**. That was probably found-280, as described below. |
| 362a355c | extended | `--shape root-shards --seed 718 --seconds 180 --faults default,upgrade,reshard --ddl purge,replace,retention,rename,add-column,replan --ddl-every 1.5 --rate 4000 --memory 256MiB` | 25 | No violation. |
| 362a355c, with found-280 | extended | `--shape shards --seed 719 --seconds 180 --faults old-machine,ambush,kill,kill-role,partition,empty-disk,upgrade --ddl purge,replace,constraint,truncate,suspend --ddl-every 1.5 --rate 4000 --memory 256MiB` | 35 | No violation. |
| 362a355c, with found-280 | extended | `--shape shards --seed 720 --seconds 180 --faults ambush,partition,pause-all,kill-role,slow,old-machine --ddl purge,replace,suspend,replan,retention --ddl-every 1 --rate 4000 --memory 256MiB` | 29 | No violation, but **no view answered for a minute beside one slow worker**: found-360, below. |
| 362a355c, with found-280 | extended | `--shape root-shards --seed 721 --seconds 180 --faults old-machine,ambush,kill,kill-role,partition,empty-disk,upgrade --ddl purge,replace,constraint,truncate,suspend --ddl-every 1.5 --rate 4000 --memory 256MiB` | 45 | No violation. |
| 362a355c, with found-280 and 360 | extended | `--shape shards --seed 720 --seconds 180 --faults ambush,partition,pause-all,kill-role,slow,old-machine --ddl purge,replace,suspend,replan,retention --ddl-every 1 --rate 4000 --memory 256MiB` | 42 | No violation. This repeats the case of found-360, and the longest wait under one fault was 0.9 s. |
| 362a355c, with found-280 and 360 | extended | `--shape root-shards --seed 723 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 33 | No violation. |
| 362a355c, with found-280 and 360 | extended | `--shape shards --seed 724 --seconds 150 --faults default,upgrade --ddl purge,replace,constraint,suspend --ddl-every 1.5 --rate 4000 --memory 256MiB` | 23 | No violation. |
| 362a355c, with found-280, 300, 301 and 303 | extended | `--shape shards --seed 506 --seconds 150 --faults default,upgrade --rate 4000 --memory 256MiB --ddl-every 2` | 28 | No violation. This repeats the case of found-280 after its fix. |
| 3e141456, with found-360 | extended | `--shape shards --seed 726 --seconds 150 --faults all --ddl purge,replace,constraint,suspend --ddl-every 1.5 --rate 4000 --memory 256MiB` | 20 | No violation. |
| c6e07695 | first | `--shape cluster --seed 800 --memory 256MiB --rate 30000` | 29 | No violation. |
| c6e07695 | first | `--shape shards --seed 801 --seconds 150 --faults all --rate 4000` | 38 | No violation. |
| c6e07695 | extended | `--shape serve --seed 802 --seconds 150 --faults all --rate 12000 --memory 256MiB --ddl-every 2` | 13 | No violation. |
| c6e07695 | extended | `--shape shards --seed 803 --seconds 150 --faults default,upgrade --rate 4000 --memory 256MiB --ddl-every 1.5` | 34 | No violation. |
| c6e07695 | extended | `--shape cluster --seed 804 --seconds 150 --faults all --rate 4000` | 14 | No violation. The reshard took 151 s, as described below. |
| c6e07695 | first | `--shape serve --seed 806 --seconds 150 --faults all --rate 4000` | 8 | No violation. |
| c6e07695 | extended | `--shape cluster --seed 807 --seconds 150 --faults default,upgrade --rate 4000 --memory 256MiB --ddl-every 1.5` | 21 | No violation. |
| c6e07695 | first | `--shape shards --seed 809 --seconds 150 --faults default,upgrade --rate 4000 --memory 256MiB --ddl-every 2` | 37 | No violation. |
| c6e07695 | first | `--shape cluster --seed 810 --seconds 150 --faults all --rate 4000` | 46 | No violation. |
| c6e07695 | first | `--shape serve --seed 811 --seconds 150 --rate 12000 --memory 256MiB --ddl-every 2` | 13 | No violation. |
| c6e07695 | extended | `--shape shards --seed 812 --seconds 150 --faults all --rate 4000` | 30 | No violation. |
| c6e07695 | extended | `--shape serve --seed 813 --seconds 150 --faults all --rate 4000` | 7 | No violation. |
| c6e07695 | extended | `--shape cluster --seed 814 --memory 256MiB --rate 30000` | 33 | No violation. |
| c6e07695 | extended | `--shape root-shards --seed 815 --seconds 150 --faults default,upgrade,reshard --ddl purge,replace,retention,suspend,replan --ddl-every 1.5 --rate 4000 --memory 256MiB` | 28 | No violation. |
| c6e07695 | extended | `--shape serve --seed 817 --seconds 150 --rate 30000 --memory 256MiB --ddl-every 1` | 11 | No violation. |
| c6e07695 | first | `--shape wide --seed 818 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 29 | No violation. |
| c6e07695 | extended | `--shape cluster --seed 819 --seconds 150 --rate 10000 --memory 256MiB --ddl purge,replace,suspend,replan,truncate --ddl-every 1` | 41 | No violation. |
| c6e07695 | extended | `--shape cluster --seed 828 --seconds 40 --rate 3000 --faults pause,kill --overlap 1 --check-seconds 15 --self-test` | 6 | No violation. The self-test caught all 28 lies. |
| fbd25dd5 | first | `--seed 830 --memory 256MiB --rate 30000` | 59 | **The run is incomplete**: the checker failed as with seed 204, while it was ending the nodes, and so restored no backup. The history was then judged with `--check`, and had no violation. |
| fbd25dd5 | extended | `--shape shards --seed 831 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 28 | No violation. |
| fbd25dd5 | extended | `--shape serve --seed 832 --seconds 120 --faults all --rate 30000 --memory 256MiB --ddl-every 1.5` | 12 | No violation. |
| fbd25dd5 | first | `--shape shards --seed 834 --seconds 150 --faults all --rate 8000 --memory 256MiB --ddl-every 2` | 28 | **`lookups` 1, a wrong answer**: [found-530](bugs/bug-found-530-lookup-overtaken-by-a-retention.md). It also counts against four checks of answers after faults. |
| fbd25dd5 | extended | `--shape cluster --seed 836 --seconds 150 --faults all --rate 10000 --memory 256MiB --ddl-every 1.5` | 37 | No violation. |
| fbd25dd5 | first | `--shape serve --seed 837 --seconds 120 --faults all --rate 12000 --memory 256MiB --ddl-every 2` | 6 | No violation. |
| fbd25dd5 | first | `--seed 842 --memory 256MiB --rate 30000` | 42 | No violation. |
| 14f81f76 | first | `--shape shards --seed 834 --seconds 150 --faults all --rate 8000 --memory 256MiB --ddl-every 2` | 28 | No violation. This repeats the case of found-530 after its fix. The race is rare here, so its test is the better proof. |
| 14f81f76 | extended | `--shape shards --seed 840 --seconds 120 --faults default,upgrade --rate 4000 --memory 256MiB --ddl retention,purge,truncate,add-column,index --ddl-every 1` | 27 | No violation. |
| dcd3ce08 | first | `--seed 860 --memory 256MiB --rate 30000` | 55 | No violation. |
| dcd3ce08 | first | `--shape shards --seed 861 --seconds 150 --faults all --rate 4000` | 32 | No violation. |
| dcd3ce08 | extended | `--shape shards --seed 863 --seconds 150 --faults default,upgrade --rate 4000 --memory 256MiB --ddl retention,purge,truncate,add-column,index --ddl-every 1` | 24 | No violation. |
| dcd3ce08 | extended | `--shape shards --seed 864 --seconds 150 --faults all --rate 8000 --memory 256MiB --ddl-every 2` | 23 | No violation. |
| dcd3ce08 | extended | `--shape cluster --seed 865 --seconds 150 --faults all --rate 10000 --memory 256MiB --ddl-every 1.5` | 20 | No violation. |
| dcd3ce08 | extended | `--shape serve --seed 866 --seconds 150 --faults all --rate 12000 --memory 256MiB --ddl-every 1.5` | 6 | No violation. |
| dcd3ce08 | extended | `--shape cluster --seed 868 --seconds 150 --faults all --rate 4000` | 25 | No violation. |
| dcd3ce08 | extended | `--shape shards --seed 869 --seconds 150 --faults all --rate 4000` | 27 | No violation. |
| dcd3ce08 | extended | `--shape serve --seed 870 --seconds 150 --faults all --rate 4000` | 8 | No violation. |
| dcd3ce08 | extended | `--shape root-shards --seed 873 --seconds 150 --faults default,reshape --rate 4000 --memory 256MiB --ddl retention,purge,replace,suspend,replan --ddl-every 1.5` | 34 | No violation. |
| dcd3ce08 | first | `--shape cluster --seed 874 --seconds 150 --faults all --rate 8000 --memory 256MiB --ddl-every 2` | 29 | No violation. |
| dcd3ce08 | first | `--shape serve --seed 876 --seconds 150 --faults all --rate 12000 --memory 256MiB --ddl-every 2` | 12 | No violation. |
| dcd3ce08 | extended | `--shape wide --seed 877 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 31 | No violation. |
| dcd3ce08 | extended | `--shape shards --seed 878 --seconds 150 --faults ambush,kill,kill-role,pause,resize,rolling-restart --rate 4000 --memory 256MiB --ddl retention,index --ddl-every 1` | 27 | No violation. |
| dcd3ce08 | extended | `--shape cluster --seed 879 --seconds 40 --rate 3000 --faults pause,kill --overlap 1 --check-seconds 15 --self-test` | 6 | No violation. The self-test caught all 28 lies. |
| dcd3ce08 | first | `--shape shards --seed 880 --seconds 150 --faults all --rate 8000 --memory 256MiB --ddl-every 2` | 14 | No violation. The rolling restart took 178 s, as described below. |
| 869b8a12 | first | `--seed 890 --memory 256MiB --rate 30000` | 33 | No violation. |
| 869b8a12 | extended | `--shape shards --seed 891 --seconds 150 --faults all --rate 4000` | 28 | No violation. No view answered for about 45 s after a `PURGE`, as described below. |
| 869b8a12 | extended | `--shape shards --seed 892 --seconds 150 --rate 4000 --memory 256MiB --ddl-every 2` | 28 | No violation. |
| 869b8a12 | extended | `--shape cluster --seed 893 --seconds 150 --faults all --rate 4000` | 24 | No violation. |
| 869b8a12 | extended | `--shape cluster --seed 894 --seconds 150 --rate 4000 --memory 256MiB --ddl-every 2` | 44 | No violation. |
| 869b8a12 | extended | `--shape serve --seed 895 --seconds 150 --rate 12000 --memory 256MiB --ddl-every 2` | 8 | **`recover` 1**: one client never finished. The cause appears to be in the checker: [found-590](bugs/bug-found-590-a-lost-cancel-hangs-the-checker.md). Every other check held. |
| 869b8a12 | extended | `--shape serve --seed 895 --seconds 150 --rate 12000 --memory 256MiB --ddl-every 2` | 8 | No violation, with a first edit of that client, which was less strict and has been replaced. |
| 869b8a12 | extended | `--shape serve --seed 895 --seconds 150 --rate 12000 --memory 256MiB --ddl-every 2` | 10 | No violation, with the mended client. |
| 869b8a12 | extended | `--shape serve --seed 896 --seconds 150 --faults all --rate 4000` | 8 | No violation. |
| 54381183 | extended | `--shape shards --seed 900 --seconds 150 --faults all --rate 8000 --memory 256MiB --ddl-every 2` | 22 | No violation. |
| 54381183 | extended | `--shape serve --seed 901 --seconds 150 --faults all --rate 12000 --memory 256MiB --ddl-every 2` | 12 | No violation. |
| 54381183 | extended | `--shape cluster --seed 902 --seconds 150 --faults all --rate 10000 --memory 256MiB --ddl-every 2` | 25 | No violation. |
| 54381183 | extended | `--shape shards --seed 903 --seconds 300 --faults rolling-restart --rate 8000 --memory 256MiB --ddl-every 2` | 4 | No violation, but the last restart took 181 s: found-673. |
| 54381183 | extended | `--shape shards --seed 904 --seconds 150 --faults all --rate 4000` | 28 | **`status` 1**: found-671. Every other check held. |
| 54381183, with the fix of found-671 | extended | `--shape shards --seed 904 --seconds 150 --faults all --rate 4000` | 29 | No violation. |
| 54381183 | extended | `--shape cluster --seed 905 --seconds 150 --faults all --rate 4000` | 27 | No violation. |
| 54381183 | extended | `--shape serve --seed 906 --seconds 150 --faults all --rate 4000` | 7 | No violation. |
| 54381183 | extended | `--shape root-shards --seed 907 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 24 | No violation. |
| 54381183 | extended | `--shape wide --seed 908 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 29 | No violation. |
| b2911efe | extended | `--shape shards --seed 904 --seconds 150 --faults all --rate 4000` | 32 | No violation. This repeats the case of found-671. |
| b2911efe | extended | `--shape shards --seed 920 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 25 | No violation. |
| b2911efe | extended | `--shape cluster --seed 921 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 29 | No violation. |
| b2911efe | extended | `--shape serve --seed 922 --seconds 150 --faults all --rate 12000 --memory 256MiB --ddl-every 2` | 11 | No violation. |
| b2911efe | extended | `--seed 923 --seconds 150 --memory 256MiB --rate 30000` | 34 | No violation. No process took over 190 MiB. |
| b2911efe | extended | `--shape shards --seed 924 --seconds 150 --faults default,upgrade --rate 4000 --memory 256MiB --ddl-every 2` | 28 | No violation. Answers after an upgrade were judged. |
| b2911efe | extended | `--shape shards --seed 925 --seconds 150 --faults all --rate 4000` | 31 | No violation. |
| b2911efe | extended | `--shape cluster --seed 926 --seconds 150 --faults all --rate 4000` | 40 | No violation. |
| f5f2a291 | extended | `--shape serve --seed 940 --seconds 150 --faults all --rate 4000 --memory 256MiB` | 11 | No violation. The records of this run and the next two do not show the commit, the kind of build or `--ddl-every`. The commit is as it was noted at the time. |
| f5f2a291 | extended | `--shape cluster --seed 941 --seconds 150 --faults all --rate 4000 --memory 256MiB` | 34 | No violation. |
| f5f2a291 | extended | `--shape shards --seed 942 --seconds 150 --faults all --rate 4000 --memory 256MiB` | 27 | No violation. |
| f5f2a291 | extended | `--shape shards --seed 950 --seconds 150 --faults all --rate 4000` | 22 | No violation, but the machine stalled, and only 1,128 batches were applied. |
| f5f2a291 | extended | `--shape cluster --seed 951 --seconds 150 --faults all --rate 4000` | 26 | No violation. |
| f5f2a291 | extended | `--shape serve --seed 952 --seconds 150 --faults all --rate 4000` | 8 | No violation. |
| f5f2a291 | extended | `--shape shards --seed 953 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 24 | No violation, but the machine stalled, and only 935 batches were applied. |
| f5f2a291 | extended | `--shape cluster --seed 954 --seconds 150 --faults all --rate 8000 --memory 256MiB --ddl-every 2` | 30 | No violation. |
| f5f2a291 | extended | `--shape serve --seed 955 --seconds 150 --faults all --rate 12000 --memory 256MiB --ddl-every 2` | 0 | **The run proves nothing.** A `CREATE TABLE` of its setup got 429, which the setup does not resend. The load average was about 1,100 and the disk had stalled, so it probably missed its deadlines. The server's log was not kept. |
| f5f2a291 | extended | `--shape shards --seed 958 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 21 | No violation. This makes up for the light load of seed 953. |
| f5f2a291 | extended | `--shape serve --seed 963 --seconds 150 --faults all --rate 12000 --memory 256MiB --ddl-every 2` | 12 | No violation. This takes the place of seed 955. |
| f5f2a291 | extended | `--shape shards --seed 964 --seconds 150 --faults all --rate 4000` | 26 | No violation. This makes up for the light load of seed 950. |
| 2f2c6105 | extended | `--shape shards --seed 970 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 26 | No violation. |
| 2f2c6105 | extended | `--shape cluster --seed 971 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 23 | No violation. |
| 2f2c6105 | extended | `--shape serve --seed 972 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 7 | No violation. |
| 2f2c6105 | extended | `--shape shards --seed 973 --seconds 150 --faults all --rate 4000` | 27 | No violation. |
| 2f2c6105 | extended | `--shape cluster --seed 974 --seconds 150 --faults all --rate 4000` | 26 | No violation. Of these six runs, only this one judged answers after an upgrade. |
| 2f2c6105 | extended | `--shape serve --seed 975 --seconds 150 --faults all --rate 4000` | 6 | No violation. |
| 53539f9d | extended | `--shape shards --seed 990 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 37 | No violation. |
| 53539f9d | extended | `--shape cluster --seed 991 --seconds 150 --faults all --rate 4000` | 42 | No violation. |
| 53539f9d | extended | `--shape serve --seed 992 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 13 | No violation. |
| 53539f9d | extended | `--shape cluster --seed 993 --seconds 150 --faults all --rate 4000 --memory 256MiB --ddl-every 2` | 30 | No violation. |
| 53539f9d | extended | `--shape shards --seed 994 --seconds 150 --faults all --rate 4000` | 25 | No violation. |
| 53539f9d | extended | `--shape serve --seed 995 --seconds 150 --faults all --rate 4000` | 6 | No violation. Each covered promise was exercised by at least one of these six runs. |

"Mended" means with the fixes of found-01 and found-02, which f74c0869 has too. [The fault suite](../docs/internals/faults.md) ran with `--rate 3000`, unless a row says otherwise.

| code | options | faults | result |
| --- | --- | --- | --- |
| c6e29cec | `--isolate --drives --seed 105` | 41 | No violation. |
| c6e29cec | `--isolate --drives --seed 107 --shape shards` | 28 | No violation. |
| 3f7521df, mended | `--isolate --drives --seed 113 --shape shards --seconds 150`, with the faults of the next row and `refound-etcd`. Only that one can be dealt with `--drives`. | 47 | No violation. |
| 210e1011, mended | `--seed 114 --shape shards --seconds 150 --faults forgetful-machine,wrong-machine-clock,replace-store,move-etcd,reshard,upgrade` | 10 | No violation. |
| before 57878f6f | `--seed 43 --seconds 420 --rate 2000 --faults forgetful-machine,wrong-machine-clock,replace-store,lose-machine,kill-all-lose-disk,old-disk,refound-etcd` | not noted | **`History` 21**: [found-05](bugs/bug-found-05-long-run-of-kills.md). |
| 57878f6f | The same. | 92 | No violation. |
| 691ebac5 | `--isolate --drives --seed 305 --kafka` | 17 | No violation. |
| 691ebac5 | `--isolate --drives --seed 308 --shape shards` | 32 | No violation. |
| 362a355c | `--isolate --drives --seed 704 --shape shards --seconds 150 --faults hung-amid-starts,full-amid-starts,cut-amid-starts` | 9 | No violation. |
| 362a355c | `--isolate --drives --seed 706 --kafka` | 40 | No violation. |
| 362a355c | `--isolate --drives --seed 708 --shape shards` | 31 | No violation. |
| 362a355c | `--isolate --drives --seed 716 --shape wide-cluster --seconds 150 --faults hung-amid-starts,full-amid-starts,cut-amid-starts` | 12 | No violation. |
| 362a355c, with found-280 and 360 | `--isolate --drives --seed 725 --shape shards --seconds 150 --faults hung-amid-starts,full-amid-starts,cut-amid-starts,empty-all-workers,kill-role,empty-disk,blackout` | 14 | No violation. |
| c6e07695 | `--isolate --drives --seed 805 --shape shards` | 21 | No violation. |
| c6e07695 | `--isolate --drives --seed 808 --kafka` | 24 | No violation. No fault of the broker was dealt. |
| c6e07695 | `--isolate --drives --seed 816 --secure --memory 256MiB` | 19 | No violation. |
| c6e07695 | `--seed 821 --seconds 90 --faults forgetful-stores --rate 10000` | 8 | No violation. This was the first version of that fault. |
| c6e07695 | `--seed 823 --seconds 120 --faults forgetful-stores --rate 10000` | 12 | No violation. |
| c6e07695 | `--seed 824 --seconds 90 --faults forgetful-stores --shape shards --rate 10000` | 9 | No violation. |
| c6e07695 | `--drives --seed 825 --seconds 1 --faults lagging-view --shape serve` | 2 | No violation. |
| c6e07695 | `--isolate --drives --seed 826 --seconds 180 --faults exploding-query,exploding-view,crash-backfilling,crash-checkpointing,overload,blackout --memory 256MiB` | 9 | No violation. |
| c6e07695 | `--isolate --drives --seed 827 --seconds 150 --faults kill-broker,pause-broker,pause-connectors,blackout,cut,kill-role --kafka` | 30 | No violation. |
| fbd25dd5 | `--isolate --drives --seed 833 --faults kill-broker,pause-broker,pause-connectors,blackout,cut,kill-role --memory 256MiB --kafka` | 23 | No violation. |
| fbd25dd5 | `--isolate --drives --seed 835 --shape shards --memory 256MiB` | 32 | No violation. |
| 14f81f76 | `--isolate --drives --seed 838` | 42 | No violation. |
| 14f81f76 | `--seed 1 --seconds 180 --faults empty-each-in-turn` | 27 | No violation. This and the next are the runs that two mutants name, without the mutants. |
| 14f81f76 | `--seed 1 --seconds 30 --faults forgetful-stores --rate 10000` | 4 | No violation. |
| dcd3ce08 | `--isolate --drives --seed 862 --shape shards` | 28 | No violation. |
| dcd3ce08 | `--isolate --drives --seed 867 --kafka` | 26 | No violation. No fault of the broker was dealt. |
| dcd3ce08 | `--isolate --drives --seed 871` | 34 | No violation. |
| dcd3ce08 | `--seed 872 --shape shards --seconds 150 --faults resize,rolling-restart,reshard,upgrade,kill,empty-disk` | 11 | No violation. |
| dcd3ce08 | `--isolate --drives --seed 875 --faults kill-broker,pause-broker,pause-connectors,blackout,cut,kill-role --memory 256MiB --kafka` | 21 | No violation. |
| 869b8a12 | `--isolate --drives --seed 897 --faults kill-broker,pause-broker,pause-connectors,blackout,cut,kill-role --memory 256MiB --kafka` | 22 | No violation. |
| 869b8a12 | `--isolate --drives --seed 898 --shape shards` | 42 | No violation. |
| 869b8a12 | `--isolate --drives --seed 899` | 17 | No violation. |
| b2911efe | `--isolate --drives --seed 927 --shape shards` | 28 | No violation. |
| b2911efe | `--isolate --drives --seed 928 --faults kill-broker,pause-broker,pause-connectors,blackout,cut,kill-role --memory 256MiB --kafka` | 23 | No violation. |
| b2911efe | `--secure --seed 929 --seconds 60 --faults hostile-tokens` | 4 | No violation. |
| f5f2a291 | `--isolate --drives --seed 956 --shape shards` | 17 | No violation. |
| f5f2a291 | `--isolate --drives --seed 957 --memory 256MiB --secure --kafka` | 19 | No violation. No fault of the broker was dealt. |
| f5f2a291 | `--isolate --drives --seed 959` | 26 | No violation. |
| 2f2c6105 | `--isolate --drives --seed 976 --memory 256MiB --secure --kafka` | 22 | No violation. The broker was paused once. |
| 2f2c6105 | `--isolate --drives --seed 977 --shape shards` | 10 | No violation. One `exploding-view` took about half of this run, and of the next. |
| 2f2c6105 | `--isolate --drives --seed 978` | 13 | No violation. |
| 53539f9d | `--isolate --drives --seed 996 --shape wide-cluster` | 27 | No violation. |
| 53539f9d | `--isolate --drives --seed 997 --shape shards` | 25 | No violation. |
| 53539f9d | `--isolate --drives --seed 998 --shape serve` | 28 | No violation. |

## The other checkers

These ran once each on 691ebac5, with new seeds. The oracle alone had the fixes of found-180 to 184 too. The first six rows are the review's random checkers, which are not in the project.

| checker | what it compared | result |
| --- | --- | --- |
| Histories of transactions | 70 s on a cluster with faults and definitions, and 50 s on one process with definitions. Its faults work only on a cluster. | Consistent. |
| Lookups and pages, against PostgreSQL | 240 and 2,880 rounds on one process, and 120 on two shards. | No difference. |
| Random views, against PostgreSQL | 2,338 comparisons, with errors and odd types. Then 544 families of views over bad rows, against the same queries asked once. | No difference. |
| Unusual shapes, against PostgreSQL | 2,432 comparisons of 231 views, on two shards and a root shard. | No difference. |
| State beyond memory, against DuckDB | 149 comparisons over 1.4 million rows. | No difference. |
| Wide ticks, against DuckDB | 63 comparisons through 5 outages. | No difference. |
| PostgreSQL 15's regression queries | 34 files. 3,213 of 3,842 queries were equal, 25 differed and 604 were refused. | Each query has the same outcome as on 0.1.0. |
| TPC-DS | The program of `./test --tpcds`, on two shards. | All 99 views stayed right. |
| The referee, on one process | Marrow at 5,000 rows a second for 100 s, with a retention of 50 s. 3,003 comparisons. | `PASS`. |
| The referee, on two shards | The same at 3,000 rows a second. 3,006 comparisons. | **`INVALID`**, since the referee itself sent late. It found no promise broken. |
| The oracle | Seeds 100000..100700, of which one was too slow for PostgreSQL. A run of 100700..100800 was stopped unfinished after five minutes. | **Four seeds failed**, as described next. |

**Seed 100468 of the oracle fails because PostgreSQL 15 is wrong.** For `SELECT c1, count(*) FROM t0 WHERE c1 = 0 GROUP BY DISTINCT ROLLUP (c1), ROLLUP (c1) ORDER BY 2 DESC, 1 DESC`, it
puts 0 before null. With `c1 + 0 = 0` it puts null first, as DeltaFlow does in both cases.

**Seeds 100474, 100575 and 100731 each have a very large query that is refused as too complex**, with or without those fixes. The oracle counts any refusal as a failure.

These ran once each on 362a355c, with new seeds.

| checker | what it compared | result |
| --- | --- | --- |
| Histories of transactions | 90 s on a cluster with faults and definitions, and 60 s on one process with definitions. | Consistent. |
| Lookups and pages, against PostgreSQL | 3,840 rounds on one process, and 960 on two shards. | No difference. |
| Random views, against PostgreSQL | 3,271 comparisons on one process, with errors and odd types, and 2,034 on two shards and a root shard. | No difference. |
| Families of views over bad rows | 901 families, against the same queries asked once. | One view failed on a row that its `LIMIT` drops, where the query did not. [The manual](../docs/reference/sql.md#differences-from-postgresql) allows that. |
| Unusual shapes, against PostgreSQL | 4,549 comparisons on one process, and 3,122 on two shards and a root shard. | No difference. |
| State beyond memory, against DuckDB | 153 comparisons over 2.8 million rows. | No difference. |
| Wide ticks, against DuckDB | 135 comparisons on two shards, through 2 outages. | No difference. |
| PostgreSQL 15's regression queries | 35 files. 3,242 of 3,932 queries were equal, 30 differed and 660 were refused. | Each query has the same outcome as on 0.1.0. |
| Other people's tools, and TPC-DS | The tests of `./test --tools` and `./test --tpcds`. | All passed. |
| Upgrades | The reproductions of upgrade-02, -03 and -05, with a build of `testing/fixtures/next_release.py`. | All passed. |
| The oracle | Seeds 370000..370200. | All passed. |

The oracle then ran the 800 seeds 400000..400800 on c6e07695, the last 150 of them with the fix of found-451. Three were too slow for PostgreSQL, 788 passed, and **nine failed**.

| seeds | why they failed |
| --- | --- |
| 400372 | **A wrong answer**, which has been fixed: [found-451](bugs/bug-found-451-range-frames-at-the-extremes.md). The seed now passes. |
| 400515 | PostgreSQL 15 is wrong, as with seed 100468. It ignores a sort key that `WHERE` fixes, although `ROLLUP` makes it null. In a small case of that shape, it agrees with DeltaFlow once the condition has `+ 0`. |
| 400603 | The rig gave up after 300 s, and did so again in a replay. A `dense_rank` over some 100,000 rows was being swept in pieces of two rows, each read from disk, since its budget was 16 KiB. With pieces of 256 rows, which a budget of 16 MiB has, the seed passes in 45 s. |
| 400157, 400438, 400494, 400646, 400735, 400786 | A very large query was refused as too complex, which ends its seed. |

On bef85dce it ran the 600 seeds 410000..410400 and 411000..411200. One was too slow for PostgreSQL, 598 passed, and **one failed**: 410101 has a very large query that was refused as too complex.

About 12,000 other queries and reads of views were compared with PostgreSQL at the extremes of their types. They covered offsets, limits, series, aggregates, index bounds, shared thresholds, temporal filters and time windows.
They found one wrong answer, which has since been fixed: [found-510](bugs/bug-found-510-timestamps-beyond-the-year-262142.md). In three other cases PostgreSQL 15 itself overflows, and one float was printed with a digit fewer.

### One-off runs on f5f2a291

A script that is not in the project ran for 90 s under `--memory 256MiB` on a cluster, on two shards and on one process, with seeds 960, 961 and 962. It killed nodes 9, 9 and 6 times, and sometimes emptied the disks of workers and gateways.
It aimed at three recent bugs, and at nine promises that the history checker does not cover. No process took over 211 MiB.

| what | how it was tried | result |
| --- | --- | --- |
| found-650, 627 and 671 | Amid the kills, 191 subscriptions resumed from up to 45 s back over rows of 300 bytes, and 482 reads used a pattern that differs for each row. 66 constraints were sent amid unrelated tables. | Every answer was right, and no constraint got `40001`. |
| Promise 17 | Amid the kills, `deltaflow load` was itself killed 127 times over 22 files. | Each row was loaded once. |
| Promises 26, 31 and 92 | Amid the kills, clients deleted from an `append_only` table, read an order through a filter, a `LIMIT` and an aggregate, and sent `COPY` with and without a bad row. | They held. |
| Promises 32 and 123 | Afterwards, a count reached 2^64. Signed tokens expired, were altered, and lost their signer. | The view was suspended, and the tokens were refused. |
| Promise 63 | `SHOW QUERIES`, `DROP` and `PURGE` ran while every worker of a cluster was dead. `CANCEL QUERY` was not tried. | It held. |
| Promise 15 | The disks of all workers and gateways were emptied, with those of two stores or of all three. | With two the count of rows was right, so that run lost nothing. With three, reads got 503. |
| Promise 73 | `complete` lines were counted for 10 s without input. | There were 10.42, **9.79** and 10.34 a second. |

**The 9.79 is below the ten that promise 73 states.** The load average was then over 70 on 32 cores, and that run did not record the gaps, so its cause is not proved. An idle tick is due every 95 ms, which leaves only 5% for stalls,
and ticks back off when a replica lags. Promise 5 lets `complete` fall behind under overload, so we did not count it as a bug. Six further windows on two idle shards, under a like load, each had 10.38 or 10.39.

The scripts of found-330, 331, 600, 614, 629, 640, 660, 671 and 672 ran once each with the same build, and each still showed its bug. That of found-629 took 461 MiB under a budget of 256 MiB, with 24 workers. The other known issues were not tried.

### One-off runs on 2f2c6105

The same script ran for 90 s under `--memory 256MiB` on one process, on a cluster and on two shards, with seeds 979, 980 and 981. It killed nodes 5, 9 and 11 times, and reported no violation. No process took over 215 MiB.
All 207 resumed subscriptions were right, and so were all 507 reads of a view whose pattern differs for each row. Without input, there were 10.39, 10.42 and 12.30 `complete` lines a second.
With the disks of two stores emptied the count of rows was right, and with all three emptied reads got 503.

### One-off runs on 53539f9d

A script that is not in the project aimed at found-800. Its clients added to counters in 1 to 100,000 rows by `UPDATE`, by `ON CONFLICT` and by transactions with `FOR UPDATE` through two views, and each write left its id in a row.
Other clients dropped and replaced both unrelated views and the locked ones, several times a second. After 20 or 25 s without faults, nodes were killed and paused for 70 s.

| code | shape and seed | faults | writes confirmed, refused and in doubt | `40001` where only unrelated views changed |
| --- | --- | --- | --- | --- |
| 53539f9d | `cluster`, 1000 | 19 | 4,416, 513 and 3 | 0 |
| 53539f9d | `shards`, 1001 | 12 | 498, 218 and 22 | 0 |
| 53539f9d | `cluster`, 1003 | 21 | 7,291, 923 and 101 | 0 |
| 53539f9d | `shards`, 1004 | 19 | 570, 222 and 35 | 0 |
| before the fix | `cluster`, 1002, for 30 s | 0 | 2,035, 359 and 0 | **21**, which is found-800. |
| before the fix | `shards`, 1005, for 20 s | 0 | 161, 67 and 0 | 0 |

No update was lost, doubled or applied in part, and none that was refused or rolled back was applied. None of the 2,850 commits on 53539f9d that could be judged had used a view's former definition.
After the first run the script gained a materialized view that is only replaced, and never dropped. No read of it failed as dropped or suspended.

The runs on two shards are weaker evidence. That shape, with one thread for each worker, took about a second for a small update under this load, as it did before the fix, and did not show found-800 then.
There, 29 scripts sent over HTTP got `40001` on 53539f9d. Each had a rival writer, and the view that it had locked changed at least four times while it ran, so [the manual](../docs/reference/writes.md#concurrent-transactions) allows that.
A cluster whose upgrade has not been finalized was not tried with this script.

### The mutants

All 45 were planted in 362a355c. `cargo xtask mutants` ran the first 28, and a script ran the same checks for the others. Each was built, and 43 were caught by a check that they name.
The other two have new tests: [found-370](bugs/bug-found-370-no-test-of-copied-rows-after-a-resize.md) and [found-372](bugs/bug-found-372-no-test-of-an-unheard-writer.md). One made the oracle hang: [found-371](bugs/bug-found-371-the-oracle-hung-after-a-panic.md).

**The fault suite missed `store-trusts-its-disk` and `store-is-not-repaired`**, which it used to catch. The simulation catches both. In each run a second defence hid the mutant, and the suite now catches both: [found-430](bugs/bug-found-430-two-mutants-of-the-stores-were-missed.md).

These runs looked for the cause. Each had one of the two mutants planted, in c6e07695 unless it says otherwise, so a violation is the right result.

| mutant | options | result |
| --- | --- | --- |
| `store-is-not-repaired` | `--seed 1 --seconds 30 --faults empty-each-in-turn`, twice, the second time to keep the logs | **Missed** both times. |
| `store-is-not-repaired` | The same for 180 s. | Caught: `Progress` 1. |
| `store-trusts-its-disk` | `--seed 1 --seconds 90 --faults forgetful-majority` | **Missed.** |
| `store-trusts-its-disk` | The first version of `--faults forgetful-stores`, with `--seed 820 --seconds 30` and `--seed 822 --seconds 10` | **Missed** both times. |
| `store-trusts-its-disk` | `--seed 1 --seconds 30 --faults forgetful-stores` | Caught: `NoCrash` 6. |
| `store-trusts-its-disk` | The same, planted in fbd25dd5. | Caught: `NoCrash` 8. |

Eight checks failed because something never happened within their own time limit, which is what those bugs should cause. They were not run again without their mutants. They are the fault suite's for `blob-is-not-synced` and `uncompacted-segment-is-deleted`,
the simulation's for `frame-length-is-trusted` and `witness-does-not-sync`, and the tests for `outbox-is-not-saved`, `sink-fences-nobody`, `sink-ignores-its-successor` and `slot-is-confirmed-early`.

## What is left

**With seed 895, a client of the checker never finished.** It appears to have given up cancelling a subscription while the server could accept no connection ([found-590](bugs/bug-found-590-a-lost-cancel-hangs-the-checker.md)). The run was repeated once after each of two edits to that client.

**With seed 891, the wait for service under one slow gateway was 43 s, where a minute is allowed.** A `PURGE` had just made every replica start again, which pauses all views. The workers spent 4 s on checkpoints that would not do,
10 s waiting for another replica to show that it had the state, and about 30 s computing the views. Reads succeeded again while the gateway was still slow. The workers' logs show no wait for it.

**With seed 880, a rolling restart took 178 s, and finished only after the load had ended.** The checker interrupted it several times, and three purges made every replica start again meanwhile.
The command waited for the replicas to catch up and take checkpoints, and went on 42 s after the last purge, which was 24 s after the load had ended. So the run does not show how soon it would have finished under load.
With seed 865, the cluster likewise took 79 s to report that it had caught up, amid two purges. In both runs the views answered for most of that time.

**That wait breaks no promise, but a bug can lengthen it.** Promises 110 and 112 set no time, and the contract's eighth forbids going on before the replicas have caught up, which each purge undoes. The command also begins again whenever the checker interrupts it.
Seed 903 dealt only rolling restarts, under the same load and with a purge every minute. Three finished under load, in 14, 25 and 49 s. The fourth took 181 s, and ended 63 s after the load. Its two purges replayed 120 and 184 s of the log, where the manual
implies about a minute ([found-673](bugs/bug-found-673-repeated-purges-replay-ever-more.md)). Seed 880 probably met the same, but its logs were not kept.

**With seed 804, a reshard took 151 s, where four others took 10 to 23 s.** Two purges made every replica start again meanwhile. After each, the new pool's second replicas waited for the first to catch up, as they are
meant to. The reshard finished 14 s after they had last started, and 9 s after the load had ended. So the run does not show how soon it would have finished under load.

**[found-360](bugs/bug-found-360-slow-worker-holds-up-a-rebuild.md) has since been fixed: after a `PURGE`, no view of two shards answered for a minute while one worker was slow.** The checker allows a minute for service under one fault,
and its last attempt succeeded after 60.07 s, so it counted no violation. The logs show that the shard's other worker waited for the slow one throughout, which breaks promise 55.

**With seed 717, one replica of a shard stood still while it replayed the log after a `PURGE`.** Its peer served, and after two minutes the replica ended for falling behind, and recovered.
The log had 16 ticks within 200 ms just where the replay began, which is the trigger of found-280. No stacks were taken, so the cause is not proved. No run with that bug's fix has shown such a stall.

**[found-280](bugs/bug-found-280-burst-of-ticks-stalls-a-replay.md) has since been fixed: the views of two shards stopped while they were being computed again.** A `PURGE` had made every replica start again from the log's tables.
Five minutes after the last fault, the log was making ticks, but three workers were nearly idle at times shortly before the purge, and the fourth was waiting for a checkpoint. No gateway was ready, and `cluster upgrade` had not finished.

**[found-281](bugs/bug-found-281-a-resumed-view-was-reported-as-dropped.md) has a fix: a subscription ended with `undefined_table`, "the view has been dropped", although no view of it had been.** One of its views was suspended and resumed within a second, while the gateway was out of touch with workers.
Resuming a view overwrote the reason for which its old feed had ended. A test shows that, but the run has not been repeated, so it is not proved to be what happened there. The checker found no wrong change in the stream.

**[found-03](bugs/bug-found-03-replay-reads-large-ticks-ahead.md) has since been fixed.** `serve --memory 256MiB` took 306 MiB, where 281 are allowed. That was 3 s after a restart, just after a backlog of 80,000 rows and two new views.
Shorter runs of the same load peaked at 246 MiB, and on a913bc48 at 257 and 264 MiB.
Seed 316 showed it again, with 305 MiB. That was under the fault `slow`, which followed a long outage. After the fix, the same seed ran once and peaked at 135 MiB.
A seed does not fix the timing, so one run does not prove the cause. Other overruns are still among [the known issues](../docs/reference/known-issues.md).

**[found-04](bugs/bug-found-04-interrupted-rolling-restart.md) has since been fixed.** `cluster restart` was interrupted between ending a sequencer and starting it. Every later `cluster restart` then failed with "sequencer-1 has exited", since it first waited
for all nodes and started none, as it did in a913bc48.

**Three of the new checks have caught real bugs**, as the runs on a913bc48 show. `rankings`, `same-choice` and `revoke-stale` found nothing there, on one server, and the fault `old-machine` was not tried there.
`kept-place` compared nothing in the run without faults, since no subscription ended as `unavailable`.

**The lie that the self-test missed** was a wrong answer to an ad-hoc query, of which its short sample happened to hold none. The checker now recomputes every ad-hoc query, and catches that lie in the same history.

No run on f6160400 or 2fc83328 judged the answers after an upgrade, which is promise 111. On 362a355c, seeds 700, 701, 703, 717 and 718 did. Thirty promises are still not covered, and the list marks them.

## Did the fixes weaken a promise?

A weaker promise is not a fix. So someone who wrote none of the fixes read every change to the manual from a913bc48 to 362a355c, most closely those to the contract and
to the pages on security, writes, the cluster, HTTP and live queries. The wording of the eight promises is unchanged. These are the places that now promise less.

### Not allowed by the promise

| what the manual now says | verdict |
| --- | --- |
| Amid a stream of new views, a slower replica counts as caught up after every fourth round ([cluster-06](bugs/bug-cluster-06-caught-up-without-a-view.md)). | It contradicts promise 8, and was stated only as a rule. It costs time and no rows. It has since been removed ([found-349](bugs/bug-found-349-caught-up-amid-new-views.md)). |
| A role with `LOGIN` may overshoot its memory limit and exhaust a node. This admission is older. | It contradicts promise 7, and hid real bugs. found-340 to found-346 are fixed, and so is found-348. |
| Small budgets are overrun by receipts, and Debezium may send a null for an unchanged value. | They are bugs, and were already the known issues found-221 and found-176. |

### Allowed, but only just

| what the manual now says | verdict |
| --- | --- |
| A batch gets 413 if its list of scattered refused rows finds no room ([found-07](bugs/bug-found-07-long-list-of-refusals.md)). | Promise 4 says that a timely row is applied whatever else is in its batch, and promise 7 lets what is too large be refused. It takes over 100 million rows in one owner's remembered batches, and the sender is told. The alternative is to forget the list, and to answer a resend after an alteration with `already_applied`. |
| A connected subscription to `*` ends when there is a further view, or one is renamed ([found-58](bugs/bug-found-58-resume-all-after-a-new-view.md)). | It used to be endless, but its client could resume into a wrong answer. It is a recorded cost. Replacing, replanning or truncating does not end it, which we checked. |
| A view can be suspended for the errors of all views together ([found-93](bugs/bug-found-93-errors-of-many-views.md)). | Promise 2 says that an error harms no other view, and promise 7 allows a suspension. Only a view that raises many errors itself is affected. A dashboard's 32 failing live queries did not get such a view suspended. |

### Recorded costs

| what the manual now says | why it stands |
| --- | --- |
| A restarted witness waits for both the others ([commit-01](bugs/bug-commit-01-a-machine-forgets.md)). | It takes two failures, and the cluster resumes by itself once the nodes are back. The old rule lost acknowledged rows. |
| Limits on the number of views, a row of 64 MiB, decoded fields, statements, readers' memory, a role's definitions and a `CHECK`. New reasons for a suspension. Status 429 when state fills the memory. | Promise 7 lets what is too large be refused or suspended with the reason. Each replaces an overrun or a crash. |
| While a checkpoint is overdue, a role with a stopped live query can start no other, and with two such roles nobody can ([found-110](bugs/bug-found-110-slow-live-queries-in-turn.md)). | It refuses new queries and stops none. Two stolen dashboards can use it to delay others' new queries. |
| A name has no history from before its view took it, and a cursor gets 410 when its meaning has changed. | Each replaces a wrong answer. |
| `REPEATABLE READ` fails after a truncation or a replacement, and a transaction after an alteration of its table. | The promise allows `40001`. |
| A transaction has one `now()`, so a long one may fail as `too_late`. | That is PostgreSQL's meaning, and nothing is applied. |
| A primary key is refused while final windows read the table ([plans-02](bugs/bug-plans-02-final-windows-change.md)). | A key would let a final window change. |
| An administrator cannot give a role's view a query that the role may not run, and some names are reserved. | Otherwise a role reads beyond its grants. |
| A gateway accepts only the server's token until it has reached the log, and answers no stale read beyond what it has read. | Promise 3 lets a read fail, and both closed a way around a revocation. |
| `/readyz` fails on every gateway while the log takes no input. | That is what it was said to mean. `fail_open` keeps reads available. |
| A data folder may not open in 0.1.0 again. | A format changed, and the changelog says so. |

The other changes promise more than before, or remove an admission.

### From 362a355c to 54381183

Someone who wrote none of the fixes read every change to the manual and to the README's known issues in that range. The wording of the eight promises is unchanged, and **one admission stood in place of a fix**.

| what the manual now says | verdict |
| --- | --- |
| A process needs at least 256 MiB, and a smaller budget can be overrun. | **It weakens promise 7**, since such a budget is accepted. It had no known issue, and is now [found-672](bugs/bug-found-672-budgets-below-256-mib.md). |
| A gateway is open once it is started with no token of its own and none in the catalog ([found-347](bugs/bug-found-347-last-token-opens-a-gateway.md)). | It narrows the sentence before it, by which one token that had ever been created kept a gateway closed. Promises 120 to 122 hold, and such a gateway needs `--insecure` to listen beyond loopback. It is allowed, but only just. |
| Promise 2 has one gap and promise 7 has five. A stalled upload keeps out large batches, Debezium's null may be stored, and roles may exchange names unseen. | None is offered as a fix. They are the known issues found-510, 480, 353, 580, 473, 571, 492, 330 and 331, and each has a script. |
| Batches, producers, connections, pages, long statements and a transaction's own rows have limits that follow the memory. Small budgets slow heavy input. | Promise 7 lets what is too large be refused or slowed. They are recorded costs, and each replaces an overrun. |
| A restart waits for as long as costly views keep being created ([found-349](bugs/bug-found-349-caught-up-amid-new-views.md)). | It restores promise 8, and is a recorded cost. |
| After restoring a backup from before a source's first snapshot, drop the old slot yourself. | No promise covered that slot. |

The other changes promise more than before, or remove an admission.

### From 54381183 to b2911efe

Someone who wrote none of the fixes read the changes to the contract, the pages on writes and security, the known issues and the changelog. The wording of the eight promises is unchanged, and no admission stands in place of a fix.
Each of the 18 known issues has a script, and each script has a known issue.

| what the manual now says | verdict |
| --- | --- |
| While errors fill their room, a view that gains as little as 16 KiB of them can be suspended ([found-651](bugs/bug-found-651-flood-suspends-a-bystander.md)). | Promise 2 says that an error harms no other view, and promise 7 allows a suspension. A view that gains no errors is safe, but one with about two hundred is not. It is a recorded cost, and is allowed, but only just. |
| A transaction may take only 24 MiB of 256 MiB. Unfinished requests, uncommitted rows and slow defaults can get others or their sender 429. A definition may wait for 5 s at a time. | Promises 5 and 7 allow a refusal or a delay. They are recorded costs. Two slow batches that kept stopping each other were found-625, which has since been fixed. |
| A stalled upload still keeps out large batches at a gateway whose disk is nearly full ([found-492](bugs/bug-found-492-stalled-upload-keeps-out-large-batches.md)). | It was judged to be backpressure, which promise 5 allows. A later reading found that it breaks promise 7, since the gateway is idle and the batch is not too large, so it is a known issue again. |
| Promise 2 has one gap, and promise 7 has four. Sources have three. | None is offered as a fix. They are found-600, 672, 641, 640, 580, 330, 614 and 331. The contract had left out found-672 and those of sources, and now lists them. |

## From 0.2.0 to 0.3.0

The checker gained a shape of two shards with two processes of two threads each (`grid`), since one hash now chooses all three. It also gained restarts with other numbers
of workers (`rescale`), long journeys, 300,000 manifests that are upserted at random, and a view that lags by seconds beside them. Every run used a debug build.

### The runs on 89c5d235

**No run found a lost row, a wrong view or a crash.** The load average was 90 to 1,000 on 32 cores, so each run dealt few faults. None of them dealt a reshard.

| options | faults | result |
| --- | --- | --- |
| On d54c0a1c, `--shape serve --seed 1000 --seconds 60 --rate 4000 --faults rescale,pause` | 4 | The new costly rows passed the limit of `repeat`, which broke their view. **`returning` 1**, which is the expired row below. |
| `--shape serve --seed 1101 --seconds 100 --rate 4000 --faults rescale,kill,pause,old-disk --memory 256MiB` | 13 | **`recover` 1.** The lagging view never caught up. Its costly filter ran after the join, and so again for each change of a busy key, as in 0.2.0. The view now pays once for each row. |
| `--shape grid --seed 1102 --seconds 100 --rate 3000` | 10 | No violation. |
| `--shape shards --seed 1103 --seconds 120 --rate 3000 --faults all --memory 256MiB --ddl-every 2` | 14 | **`recover` 1.** A client finished 17 s after its limit: see below. |
| `--shape wide --seed 1104 --seconds 100 --rate 3000` | 14 | No violation. |
| `--shape root-shards --seed 1105 --seconds 100 --rate 3000 --faults all` | 16 | No violation. |
| `--shape cluster --seed 1106 --seconds 100 --rate 4000 --memory 256MiB --ddl-every 2` | 16 | No violation. |
| `--shape serve --seed 1107 --seconds 90 --rate 4000 --faults kill,restart,rescale`, upgraded from d54c0a1c after 43 s | 9 | **`resume` 25 and `live-resume` 3**, as the manual says of that upgrade. **`recover` 1**: a client repeated a `RENAME COLUMN` for ever, since it did not take `duplicate_column` to mean that it was done. It now does. |

**A transaction may use a row that expires before its stamp.** A `DELETE` that took 2 s returned a row that had expired 75 ms before its stamp. An `UPDATE` that moves the event time brings such a row back.
Both builds do so, because only writes outdate a guard. The manual excuses it in one sentence under `REPEATABLE READ`, and the list now has it as W14. The checker still counts it.

**With seed 1103, commits were slow for five minutes.** A batch was acknowledged 250 to 1,600 ms after its stamp, and etcd at times did not answer, so seven transactions took 13 to 54 s each.
Every request was answered. A test of compaction wrote to the same disk for just those minutes, and the commit path has hardly changed, but the cause is not proved.

### The old reproductions on 89c5d235

| reproductions | result |
| --- | --- |
| The groups `lost`, `views` and `crashes` | 118 of 124 behaved rightly at once. Five that had timed out or got 429 or 503 did so when run again. **`pieces-03` failed in all six runs, and in all four of 0.2.0**: a read just after a transaction of 900,000 rows gets 503. No view is suspended, which was its bug. |
| The ten wrong cases from public reports | All are right. Six timed out or got 429 at a load average of 1,000, and were right when run again. |
| The five faults under stress | Four behaved rightly at once. **Compaction trailed by 134 and 150 s, where its script allows 130 s**, at load averages of 150 to 300. At about 50 it held level, and ended at 84 s. |
| The ten misreadings of other systems | Eight behave rightly. **Under Debezium's own defaults, a null in a snapshot still becomes its column's default, and a truncation goes unnoticed.** With the guide's settings both behave rightly. |

### Weaker promises

| what the manual now says | verdict |
| --- | --- |
| The upgrade needs a full stop, cannot be rolled back, and costs subscribers their place (W15). | A recorded cost of binding views again. Stored data still opens. |
| Overload is a lag in at least two views, and one in a hundred, that cost at most 50 µs a row (W13). | The words are narrower, but the engine holds input back in more cases than before. |
| Debezium is exact only with the guide's configuration (W16). | **A requirement stands in place of a fix** for what no event shows. |
| `load` forgets a file after a week (W12). | **The behaviour is old and the admission is new.** It repeats rows with no error. |
| A `regclass` or similar column keeps the name from when its row was written (W17). | It is weaker, but such a column is refused unless the user declares it. |
| A PostgreSQL sink keeps expired windows through a `PURGE`, and can miss a long session (W18). | It used to delete every expired window, so this promises more for most users. |

### Tests that lost lines or changed

The fault suite, the simulation and the oracle have the same seeds, limits and workloads. A test that needs root now fails in CI where it was skipped.

| tests | verdict |
| --- | --- |
| Six for running beside 0.1.0, or for following its recorded plans, and part of a seventh | They went with that promise (W15). |
| Six for the names in `regclass` columns | They went with that promise (W17). A new test has the refusal. |
| Opening each release's data | It moved, and is stricter: it has a cluster, sources, an archive and 0.2.0. |
| Debezium's null for a large value | The rule is now by type, and refuses more. A unit test and a run of Debezium itself replace it. |
| Five of refused rows now set `on_refused = 'set_aside'`, and one of changed keys sets `replica_identity`. | They keep their assertions, and new tests have the new defaults. |
| A keyed sink whose topic was trimmed | It must now fail first, and then deliver as before. |
| One recorded plan has the sides of its join exchanged. | The semi join is still below the join, which is what it tests. |
| Later, the oracle and two random tests began to choose between runs and key tables by their seeds. | Their checks are the same. But a seed now plays another case, and fewer cases use the default path. |

### The runs on 11787831

This build has the last fixes. **Eight runs reported no violation, and none was repeated.** They were short, and each had `--rate 3000 --check-seconds 6`, so DuckDB recomputed only 1,600 to 2,600 answers in each.
The load average was 15 to 150. The view lagged in six of them, with 61 answers compared in all, of which 9 were on key tables. The old reproductions were not run again.

| options | faults |
| --- | --- |
| `--shape serve --seed 1201 --seconds 45 --faults rescale,kill --memory 256MiB`, which dealt only kills | 3 |
| `--shape shards --seed 1202 --seconds 45 --faults default,reshard` | 9 |
| `--shape serve --seed 1203 --seconds 55 --faults rescale,kill`, with `DELTAFLOW_KEY_TABLES=1` | 5 |
| `--shape cluster --seed 1204 --seconds 55`, with `DELTAFLOW_KEY_TABLES=1` | 13 |
| `--shape grid --seed 1205 --seconds 40` | 13 |
| `--shape cluster --seed 1206 --seconds 40 --memory 256MiB` | 13 |
| `--shape wide --seed 1207 --seconds 40` | 13 |
| `--shape root-shards --seed 1208 --seconds 40` | 12 |

### The runs on 339713a4

This build has slabs, key tables by default, resting operators and zones. The checker gained two shapes that lose whole zones, and now notes whether state spilled and key tables turned into runs.
**No run found a lost row, a wrong answer or a crash, and none was repeated.** Each used a debug build and `--check-seconds 15`, in which DuckDB ran 3,400 to 8,000 queries.
The load average was 17 to 425 on 32 cores, so some runs applied few batches. The view lagged in nine runs, with 274 answers compared in all.

| options | faults | batches | result |
| --- | --- | --- | --- |
| `--shape serve --seed 2101 --seconds 90 --rate 5000 --faults rescale,kill,pause,old-disk --memory 256MiB` | 8 | 4,590 | No violation. It dealt no rescale. |
| `--shape zones --seed 2102 --seconds 130 --rate 3000` | 20 | 8,401 | **`no-rebuild` 1, which was the new check's mistake.** Five zones were lost, two of them with all their disks. |
| `--shape cluster --seed 2103 --seconds 90 --rate 4000 --memory 256MiB --ddl-every 2` | 11 | 725 | No violation. |
| `--shape grid --seed 2104 --seconds 80 --rate 3000` | 13 | 2,571 | No violation. |
| `--shape shards --seed 2105 --seconds 80 --rate 3000 --faults default,reshard --memory 256MiB` | 16 | 1,501 | No violation. |
| `--shape wide --seed 2106 --seconds 70 --rate 3000` | 13 | 1,632 | No violation. |
| `--shape root-shards --seed 2107 --seconds 70 --rate 3000` | 15 | 2,740 | No violation. |
| `--shape set-zones --seed 2108 --seconds 100 --rate 3000` | 9 | 4,569 | No violation. The cluster gained zones in 6 s, and then lost two in turn. |
| `--shape serve --seed 2109 --seconds 70 --rate 10000 --faults rescale,kill --memory 32MiB --ignore memory` | 6 | 3,146 | Only `memory`, at 164 MiB. Key tables turned into runs, and 23 MiB spilled. |
| `--shape cluster --seed 2110 --seconds 80 --rate 8000 --memory 48MiB --ignore memory` | 14 | 4,392 | Only `memory`, at 124 MiB. Key tables turned into runs, and 53 MiB spilled. |

**With seed 2102, a `PURGE` was under way when a zone was lost.** That computes every view anew (W2), and the workers' logs show that all replicas were told to start again. The check now passes over a loss that a `PURGE` overlaps.
The same history was judged again, and had no violation in the four losses that were left.

**We had guessed that 256 MiB would make this load spill.** With seed 2105 nothing did. So the last two runs have budgets that are known to be overrun ([found-672](bugs/bug-found-672-budgets-below-256-mib.md)), and were started with that check ignored.

Of the old reproductions, 70 had given a verdict when this was written, and 68 behaved rightly. `pieces-03` got its 503, as on earlier builds.
**`commit-06` failed at a load average of 250 or more**, since its backup had not ended after 90 s. Side by side at about 180, this build and 22b5ea65 both took 32 s. The load is the likely cause, but that is not proved.

[The list of promises](../testing/promises/PROMISES.md#what-is-weaker-than-in-020) now says which are weaker than in 0.2.0. Loads, sinks of sessions, transactions over expiring rows and Debezium's snapshots promise more than at 22b5ea65.

### What the new mechanisms assume

These come from reading, and none was reproduced. None loses data.

| mechanism | what it assumes |
| --- | --- |
| [The shortcut to the other replica](a-shortcut-to-the-other-replica.md) | The transfer runs at 50 MiB/s, and is as large as this replica's own state. One that is still computing its views underestimates it. The other replica must also last until the transfer ends, or the shard restarts from an older checkpoint. |
| Three copies in three zones | A store catches up only once every other store has answered it. So one that loses its disk while a zone is down cannot catch up before that zone is back or its stores are retired. |

### The runs on 0b61bc8d and ea5d40d5

These builds purge without a pause, rewrite quadratic queries, sweep tables for deadlines and mirror dimensions. The checker now sends all three forms of `PURGE`, also to its two largest tables, and creates five rewritten queries.
**No run found a lost row, a wrong answer or a crash.** The runs were short, and DuckDB ran 3,800 to 7,200 queries in each. All but the first had `--ddl purge,retention,add-column,replace,change-rows --ddl-every 3`.
Seeds 3201 and 3202 were stopped with no verdict, since they sent `PURGE IN PLACE` to a build that lacked it.

| build | options | faults | answers compared just after a purge; after a new retention |
| --- | --- | --- | --- |
| 0b61bc8d | `--shape zones --seed 3203 --seconds 90 --rate 3000` | 17 | 0; 703 |
| 0b61bc8d | `--shape grid --seed 3204 --seconds 80 --rate 3000` | 11 | 1; 875 |
| ea5d40d5 | `--shape cluster --seed 3301 --seconds 55 --rate 4000` | 15 | 223; 941 |
| ea5d40d5 | `--shape serve --seed 3302 --seconds 55 --rate 6000 --faults rescale,kill --memory 256MiB`, in which key tables turned into runs | 3 | 133; 763 |
| ea5d40d5 | `--shape wide --seed 3303 --seconds 45 --rate 3000` | 14 | 1,034; 555 |
| ea5d40d5 | `--shape root-shards --seed 3304 --seconds 45 --rate 3000` | 13 | 14; 85 |
| ea5d40d5 | `--shape set-zones --seed 3305 --seconds 60 --rate 3000` | 8 | 58; 866 |
| ea5d40d5 | `--shape shards --seed 3306 --seconds 45 --rate 3000 --faults default,reshard` | 11 | 121; 1,738 |

The oracle passed 200 new seeds on 09e5c3b9, 100 on ea5d40d5 and 50 on 7f01f100. The last two runs also played the scripts of rewrites, and PostgreSQL was too slow for a few scripts.
Fuzzers of views, types, transactions and migrations found no wrong answer. Nor did about 400 purges, two at a time amid other definitions, or 74,000 comparisons of rewritten queries with PostgreSQL, both mostly on earlier builds of those changes.

Reading for assumptions found two faults. Each was reproduced and fixed, and the reproduction then passed.

| what was assumed | what broke it |
| --- | --- |
| [A rewrite](quadratic-plans.md) may compute for every row whatever can only overflow. | `max(w * 1000)` over a join failed for a row that had no match, where it used to answer. So did four other forms. |
| [A subscription that leaves a silent gateway](hedging.md) can resume at another. | A view that is being rebuilt is silent too, and only a connected subscriber is handed over. `deltaflow watch` with two addresses ended with status 410. It did so before hedging too, after 400 ms. |

Of the old reproductions in `lost`, `views` and `crashes`, 123 of 124 behaved rightly on 0b61bc8d. **`memory-20` failed**: one start after an outage passed its budget of 256 MiB by over a tenth.
To compare builds, it then ran three times on each of 09e5c3b9 and ea5d40d5. All six passed, which does not undo that failure. After the outage they peaked at 246 to 255 MiB, and at 244 to 276 MiB, where 281 is allowed.
**A plain restart rose from 118 to 124 MiB to 152 to 157 MiB.** The cause was not found. In three of the six, on both builds, a read of one view then got status 409, which the script allows.

**One `PURGE` took 154 s** in a fuzzer's run on ea5d40d5, on a table of about 200,000 rows under 25 random views. No answer was wrong. It probably waited for a costly shadow view, but that is not proved.

## From 0.4.0 to 0.5.0

The checker gained TLS for clients, a bucket, wrong clocks, bad disks, and query strings and pipelines that must each be one transaction (`request`). The new check fails on 0.4.0 (62 of 125 comparisons), as it should.
A proposed option that stopped waiting for a recovery after 20 s was left out, since it weakens `recover`. Every run used a debug build and `--light`, at a load average of 55 to 470 on 32 cores. None was repeated.

**No run found a lost row or a wrong answer. Four of the seven failed another check.** `S` stands for `--shape shards --rate 3000`, and every run had `--faults default,hardware`, with the further faults that are named.

| build | options | faults | result |
| --- | --- | --- | --- |
| 08e868c1 | `--shape cluster --seed 5100 --seconds 45 --rate 1000 --tls --bucket` | 12 | No violation. |
| 08e868c1 | `S --seed 5101 --seconds 480 --memory 64MiB --ignore memory`, `rolling-restart` | 68 | Only `memory`, which was ignored from the start, at 110 MiB. 25,858 batches, and 32 MiB spilled. |
| 08e868c1 with the fixes below | `S --seed 5102 --seconds 240 --rate 2000 --memory 256MiB --tls --bucket`, `rolling-restart` | 8 | **The checker failed**, since it chose among stores that a bucket's cluster lacks. **`alive` 1**: the bucket refused a node whose clock was 400 days wrong, as the manual says. The checker now allows just that exit. |
| cf266515, without those fixes | `S --seed 5103 --seconds 360 --memory 256MiB --tls`, `replace-store,reshard` | 40 | **`alive` 1**, which is the witness's panic below. 29 MiB spilled. |
| 20d76f80 | `S --seed 5104 --seconds 480 --memory 256MiB --bucket`, `rolling-restart` | 18 | **`reshape` 1 and `recover` 1**: see below. It was stopped after its last reads, before the restore, and its history was judged afterwards. |
| 52a2da9a | `S --seed 5105 --seconds 720 --memory 256MiB`, `rolling-restart,replace-store` | 58 | **`recover` 2**: see below. 23,673 batches, and only 3 MiB spilled. |
| ee35728e | `S --seed 5107 --seconds 75 --memory 256MiB` | 18 | No violation, and nothing spilled. |

Seed 5106 was begun by mistake on the same build as 5105 and on the same cores, and was abandoned with no verdict. **The run on ee35728e was short**, since that build was ready too late for a long one.

**With seed 5104, two workers never came back, and that is not fixed.** After a rolling restart, one worker of each shard gave up its replica every one or two minutes, as "cut off from the log", without having begun to form it.
The other replica served. The bucket was a slow one, and 37,000 segments had piled up in it. From reading the code, each attempt starts a new `Writer`, which must first read the log up to its head. `watch_log` counts that time as being
cut off, and after 15 s the attempt is thrown away with all that it has read. That cause is not proved.

**With seed 5105, the cluster did not catch up for eight minutes.** All nodes were killed, and the views were then built from the log's tables, three times over, three minutes apart.
Each began at the moment when a `PURGE` was committed while no replica was working, which rebuilds every worker (W2). It recovered two minutes after the last.
The load average was over 400, and other runs shared its cores.

**etcd logs a warning for every request** once the nodes have certificates, which they now do by default: "ignoring common name in gRPC-gateway proxy request". One member wrote 2.4 MB in six minutes. That is not fixed.

### Three failures of a long run on 0.4.0

| check | how it was repeated | fix, and what else was considered |
| --- | --- | --- |
| `live-resume` | One worker was killed early in four starts over two minutes, while the other served a live query. Then that one was killed too, and the first dropped the query at its next start. It took seven tries to make a small worker's starts fail reliably. The subscriber stayed connected, so no 410 was seen. | A starting replica asks the other what it has caught up with, and counts that as its own. Forgetting the count whenever the other is current would be simpler, but two replicas that a query kills in turn would excuse each other for ever. With the fix, ten such starts left no count. |
| `reshape` | An interrupted restart began again at the first node. An etcd that took 17 s to start was killed six times, and the command failed. | The restart records the nodes that it has done, for an hour and for one program, configuration and authority, so that a later restart for another purpose passes over nothing. A member's time doubles with each restart. It cannot be asked whether it is slow, since it answers nothing until it has joined. |
| `alive` | A store whose files could not grow aborted with a panic. | The witness fails with an error and a hint, and keeps its ledger's lock so that nothing more is written. |

The tests are in `testing/program/cluster/restarts.rs`, and `a_live_query_that_only_the_other_replica_has_served_is_not_blamed_for_failed_starts` in `crates/cluster/src/tests/failover/illness.rs`. Each was seen to fail without its fix.

## The runs on 9621a35d

This is the last check of the round, on a `quick` build of its last engine. Someone (a model) who wrote none of that engine ran it beside a full CI, at a load average of 60 to 360 on 32 cores.
**No run found a lost row, a wrong answer or a crash. The long run failed `recover`, for a bug that is still open** ([found-970](bugs/bug-found-970-purges-keep-a-recovery-from-ending.md)). None was repeated.

The workload reached neither the join that stores only unmatched rows nor, by our arithmetic, a table that compaction divides. So the checker gained `--matched` and `--dossiers`, which are off by default.
Every run below had `--matched --dossiers --barcodes --imports --light --overlap 2 --ddl-every 6`. `S` stands for `--shape shards --rate 3000 --memory 48MiB --ignore memory --tls --faults default,hardware`.

| options | faults | batches | MiB spilled | answers of views compared | result |
| --- | --- | --- | --- | --- | --- |
| `S --seed 7101 --seconds 1200 --facts --moments 4 --check-seconds 60` | 35 | 24,466 | 187 | 18,993 | **`recover` 4**, in 7 recoveries. Also `memory`, which was ignored from the start, at 279 MiB. |
| `--shape set-zones --seed 7102 --seconds 360 --rate 2000 --memory 256MiB --facts --moments 2 --check-seconds 30` | 26 | 21,881 | 31 | 17,880 | No violation, and the budget was kept by workers and gateways. One recovery took 193 s, for the same bug. |
| `S --seed 7104 --seconds 660 --moments 2 --check-seconds 40` | 50 | 37,576 | 288 | 7,905 | Only `memory`, which was ignored from the start, at 141 MiB. One recovery took 233 s. |

**With seed 7101, no replica had caught up from the third minute until after the load had ended, for 20 minutes.** Gateways turned 36 purges into rebuilds, and every start was from the same snapshot.
The workers caught up 211 s after their last start. The final tables and views, and the restores, were then right. So that run says much about a long replay, and little about views that are served under faults.

Seed 7104 was begun for that reason, while 7101 was still running. It lacks `--facts`, whose client sends the frequent purges, and **it does not undo the failure**. It took the place of a planned run of `grid` with reshards, with seed 7103, which was never started.
So no run served views under faults for 20 minutes. Its slow recovery followed the kill of one worker, which had caught up after 51 s. Subscribers were served throughout, but `cluster status` or the probe did not pass for three more minutes, and we did not find out why.

[The failure of `recover` on 6a668603](checking-key-groups-and-facts.md#twenty-minutes-on-6a668603) also came after all nodes had been killed, and with `--facts`. It may have been this bug, but we have not seen its logs, and etcd was starved too. Seed 5105 above looks like this bug.

Three rehearsals on 6260ab57 had no violation but the ignored `memory`: `shards` with seed 7000 for 100 s, `set-zones` with seed 7001 for 180 s, and `grid` with seed 7002 for 120 s.

| what had changed | whether the runs reached it |
| --- | --- |
| Dividing a table | In part. Each run divided `dossiers` into key ranges. Its 90 MB fit in one burst, so **no division was spread over several snapshots**. |
| A new compactor | Yes. Sequencers took over many times, and their compactors read the tables' keys again. |
| Fetching before opening | Yes, and three fetches with seed 7102 had a second round. A replica of two processes fetched only in the rehearsal of `grid`. The logs of 7102 and 7104 show no shortcut. |
| A replica that stands in | Yes. With seed 7102, a spare formed one beside the other replica when a zone was lost. |
| The key group | Yes, with `--barcodes`, but with only tens of thousands of live keys. |
| The matched join | Yes. `EXPLAIN` on 6260ab57 showed it in all eight new queries, and keys were deleted throughout. The sweeps were not counted. |
| Reshards, rolling restarts, a bucket, and `serve` under faults | No. |

Only 42 answers were recomputed just after a purge, all with seed 7101. Three more things showed, and none was followed up.

- A sequencer took 491 MiB with seed 7102, whose budget was 256 MiB. The checker holds only workers and gateways to the budget.
- Stores reported hundreds of copies of segments as "missing or damaged" within a second. With seed 7104 no fault was under way, and the segments were about 80 s old, so a repair had probably met their deletion.
- The first line about a replay can say that the slowest view gains 357 million seconds a second.
