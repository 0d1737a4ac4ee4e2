# One queue of tests

**Problem.** CI took 29 to 36 minutes on 32 cores, and refused two of five submissions for tests that passed the next time. The goal is 18 minutes, with no test weakened or retried.

**How we knew.** [The lanes](a-quick-loop.md) ran every program that starts a server alone. Each began overloaded, as when all 24 fault tests started at once, and ended by waiting for its slowest test on an idle machine.
No test's time had been recorded. These are the first figures, from a machine that eight builds shared, at a load of 100 to 400. So the CPU times mean more than the others.

| programs | tests | seconds, summed | CPU seconds | GiB written |
| --- | --- | --- | --- | --- |
| `cluster` | 209 jobs | 5,400 | 4,450 | 46 |
| `faults` | 23 of 24 | 2,900 | 4,150 | 13 |
| `schedules`, with the seeds of CI (scaled from a tenth or a fifth of them) | 9 | | 4,150 | 0 |
| `api` and `writes` | 569 | 1,550 | 880 | 6 |
| `known_issues` | 45 | 630 | 480 | 1 |
| all others | 1,120 | 3,000 | 2,700 | 13 |

With the console and the lints that is about 19,000 CPU seconds, or ten minutes of 32 cores. The build takes nearly five more, so the goal leaves little room for idle cores.

## Options

| option | for | against |
| --- | --- | --- |
| `cargo nextest`, which conda-forge has | It is well kept, and has priorities, weights and timings. | It has one pool of slots, where we need a second for jobs that give way, and a count of memory and disk. It runs neither lints nor doc tests, and measures no CPU time. Its configuration would have to be generated from our table, and a wrapper would still have to make the network and end the nodes that a test leaves. We did not try it. |
| Pin each test to cores of its own | No test can slow another. | `serve` and the checkers choose their threads by the cores that they see, so the tests would change. Most tests use less than a core. |
| **Our own queue, with reservations and priorities** | It does all of the above in about 800 lines. No test changes. | It is ours to keep. |

## Choice

- Each test is a process with a network of its own, so the harnesses' ports need no change. They and the limit on clusters still serve a plain `cargo test`.
- A test that may start a server reserves two and a half times the cores that it used on average. So those tests together keep most of the machine idle, and the lints and the programs that only compute take that part at a low priority.
  Memory and the rate of writing are reserved too. The factor was two until a test starved (see below). Neither it nor the limit of 250 MiB/s has been tuned.
- A supervisor adopts a test's orphans, adds up what they used, and ends them. A namespace of process ids would also end them, but every test would then have the same ids, by which the JVM and others name their files.
- `api` and `writes` keep their data on the disk again. They write only 6 GiB, a few tests most of it, and the queue keeps those apart from other heavy writers.
- The installs run beside the build, and the two `npm ci` that tests ran have moved there, since a test's network has no route out.

**Wrong guess.** We took `nice` to decide who gives way. With `sched_autogroup_enabled`, Linux first divides the cores among sessions, and `nice` counts only within one.
The whole queue got four cores beside seven builds at `nice -n 15`, and each test a fifth of a core. Each test with deadlines now has a session of its own, and the jobs that only compute share one.

**The table** in `testing/costs.tsv` is from a full run on that busy machine. It understates the cores of the largest tests, so it should be recorded again from a quiet run.

## The four checks that had become weaker

| check | now |
| --- | --- |
| `api` and `writes` kept their data in memory in CI. | They are on the disk. |
| `filling_disk.py` failed only at 384 MiB of 256, and excused a replica that waits. | It fails at 281 MiB, and its four parts peaked at 209 to 217. The replica may wait only until it has got back the room that the filling took from its table. That found [ci-11](bugs/bug-ci-11-rebuild-waits-for-room-that-dead-checkpoints-hold.md). |
| found-671 had no reproduction. | The deleted one showed a part that has been fixed. A new one shows what remains. |
| A cancelled query that a `TRUNCATE` overtakes had no test. | That half of the deleted test is back in `poison.rs`. |

## Failures on the busy machine

- The upgrade amid failures waited 120 s for `cluster up`, with workers that stayed 600 ms behind. Its 19 processes got 1.7 cores. Under a lighter load they used 2.8, and it passed.
- The console's test of an ended script waited for ever for that script's session, although its `INSERT` had been committed. **The cause is not known**, and 16 more runs passed. The wait now ends after three minutes, and prints the page.
- `a_cluster_recovers_from_damaged_and_missing_files_of_state` failed in both of the first two full runs, at a load of 300 to 400. Once a live query was stopped for falling behind, and once a worker had not caught up after 120 s.
  Its workers have 1 MiB each, and it got 1.6 and 2.0 cores. We then ran it on idle machines, with this build and with one from before any fix of 0.5.0, twice each:

  | cores | this build | the earlier build |
  | --- | --- | --- |
  | 4 | passed in 56 and 83 s | passed in 60 and 61 s |
  | 2 | passed in 77 and 125 s | passed in 137 s, and was cut off at 170 s |

  So it wants about three cores, and the earlier build is no better with two. This is K60, a worker with no cores to spare. The table of costs said 1.2 cores, since a starved test cannot use more. Its row now comes from the idle machines.
- The console's test of a swap saw the new value, and then found no headings at all. The page opens a view again when its definition changes, and by our reading the test's two looks fell on either side of that. It now takes both in one look.
- In the third full run, on an otherwise idle machine, the console never showed the page that a test opened just after signing in. The console read the address when it was first drawn, but began to listen for changes only a moment later,
  so by our reading a change in between was lost. It now reads the address again once it listens. The failure was not reproduced on purpose.
