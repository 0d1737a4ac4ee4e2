# A quick loop

**Problem.** A change to one line of an operator took over two minutes to reach a benchmark, and CI took half an hour.
The redesign of state and execution needs hundreds of such turns.

**How we knew.** `cargo build --release --timings` of d54c0a1c, on 32 cores that ran nothing else, took 196 s. The last 87 s
were `crates/deltaflow`, which has 2,671 lines: 41 s for its library and then 46 s for its program, with nothing beside them.

## Why the top crate was slow

`nm` of that library showed whose code it held. The largest parts were the gateway's `session` and `postgres` modules, with
their destructors and tokio's tasks. The body of an `async fn` is compiled in the crate that polls it, with everything that it
awaits. The top crate spawned `Gateway::serve`, so it compiled every PostgreSQL session and every connector. The gateway had
already compiled the sessions for HTTP, and the program compiled much of the library's futures once more.

`Gateway::serve`, the connectors' `serve` and the benchmark's `run` now return boxed futures, and are never inlined. Each is
called once in a process, so the box costs nothing.

| on 32 idle cores | d54c0a1c | with the boxes |
| --- | --- | --- |
| a clean release build, one run | 196 s | 142 s |
| one line of `operators/sum.rs` changed, three runs in turn | 129, 132, 132 s with `--release` | 13, 12, 12 s with `--profile quick` |
| CPU for that | 1,078 to 1,157 s | 33 to 80 s |

The second row is mostly the gain of incremental compilation, and was not measured without the boxes. The `quick` profile
optimizes as a release does, but cuts each crate into 256 units, so published figures still come from `--release`.

## CI

| option | for | against |
| --- | --- | --- |
| `cargo nextest` | It is the usual tool, and balances the load by itself. | It runs each test in a process of its own. Our suites share ranges of ports and a limit on clusters through statics, so the fault tests would have had to change. |
| Fault tests only after a merge | It is the quickest. | Every fault test must stay in CI. |
| **Three lanes of `cargo test`** | No test changes. The lanes' ports were apart already. | A lane is as long as its slowest program, and tests with deadlines meet a busier machine. |

The first lanes ran the fault suite beside the others. On a machine that was also compiling, at a load of 500, nine of its nineteen runs
missed a deadline of two minutes. So the suite now runs alone, as it did before, and the programs that only compute run at a low priority.
The lints run at the end of a lane, since clippy holds cargo's lock on the build folder.

| on 32 cores, one run each | build | fault suite | longest lane | in all |
| --- | --- | --- | --- | --- |
| one program after another, at d54c0a1c | | | | 29 min |
| the unit tests and the lints after the short tests, from a clean clone | 282 s | 198 s | 1,077 s | 26 min |
| **the same after `cluster`**, with the dependencies built | 153 s | 132 s | 725 s | 17 min |

From a clean clone the last would take about 19 minutes, where the goal is 18. The three lanes are within 70 s of each other, so the next gain must come
from the slowest programs: `cluster` takes 400 s, `api` 245 and `schedules` 220.

**Wrong guess.** We expected debug information to be the cost, since it is 70% of the program's size. The dev profile has none,
and its top crate was as slow in proportion.

**Not mended.** `cargo build` and `cargo test` resolve three features of dependencies differently, so whoever uses both compiles
the upper half of the workspace twice. `cargo build --workspace --bin deltaflow --test console` builds the program as the tests do.

**The lanes were a mistake for tests with deadlines.** On a day when the disk was slow, four of them failed beside the programs that only compute. That found two bugs
([found-950](bugs/bug-found-950-long-outage-of-a-shard-ends-subscriptions.md) and [found-960](bugs/bug-found-960-syncs-blocked-a-single-threaded-runtime.md)), but a run that fails by chance costs more than ten minutes.
So every program that starts a server runs alone again, as at d54c0a1c, and only the others share the machine. **The goal of 18 minutes is missed.**

[One queue of tests](one-queue-of-tests.md) has since replaced the lanes.
