# Test failures that came and went

K95 to K99 are failures whose causes were never proved. The counts are from the kept logs of our own runs of the full suite since d3a58c7e, most of them beside several builds.

| id | what was tried | outcome |
| --- | --- | --- |
| K95, a zone lacked a file | Four full runs, and 20 on two cores of a busy machine. | All passed. It was later reproduced on six cores: see [ci-09](bugs/bug-ci-09-etcd-starves-the-stores-tests.md). |
| K96, no recovery from damaged state | Five full runs. A tester (a model) also damaged state in 87 rounds on a release build. | All passed. The cause is not known. |
| K97, `history_gone` after a shard's loss | Four full runs, and 20 on two cores of a busy machine. | All passed. [Two causes](bugs/bug-found-950-long-outage-of-a-shard-ends-subscriptions.md) had been mended, and we cannot tell which that run met. |
| K98, two tests of the API | Slow syncs, slow writes and a single core. | One failed again, with [a read that gave up on busy workers](bugs/bug-ci-03-read-behind-a-large-change-gets-503.md), which is fixed. The other passed seven runs of seven. |
| K99, a backup that did not end | It came again on a crowded disk, and its folder was kept. | [Fixed](bugs/bug-ci-04-snapshot-takes-two-syncs-for-each-file.md). |
| K99, the others | Their logs are gone. The history checker now runs in CI, and three testers (models) ran it and their own checkers, once for over eleven minutes. | None came again. Twice, two shards on a flaky bucket did not catch up for minutes. In the one log that we read, they were told to start again from the log's tables every 10 to 15 s, most likely by further purges. |

Pausing a test's process for most of each half second found [a cause](bugs/bug-ci-05-stamp-is-awaited-on-a-clock-that-stands.md) that 72 runs on two crowded cores had missed. Try that first.
