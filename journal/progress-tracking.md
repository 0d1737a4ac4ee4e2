# Timely cost a core with nothing to do

**Problem.** With every node a timely operator, Marrow's 354 nodes took 0.94 cores at 100 scans a second, and 100 views of
many-way joins fell behind with no input at all. The goal for idle is a quarter of a core, and 600 views that share no template
have several times as many nodes.

**How we knew.** `cargo bench --bench operators -- --workers 8 --rate 20000` (8-core VM, 50 ms ticks): the operators accounted
for 1.21 of the workers' 3.03 cores, and the profile was led by timely's `propagate_all` and `MutableAntichain::update_iter`.
Timely's frontiers are global. So each stateful operator was a barrier across all workers, even where no row leaves its
worker, and each of its capabilities was broadcast to all.

**Options.**

| option | 100 scans/s: cores at 1, 4, 8 workers | 20,000/s, 8 workers | 400,000/s, 4 workers |
| --- | --- | --- | --- |
| every node a timely operator (commit `95748a5`) | 0.09, 0.39, 0.94 | 3.03 | 6.83 |
| only exchanges are (chosen) | 0.05, 0.24, 0.55 | 1.85 | 6.22 |
| one exchange for all nodes of one depth | not built: a slow view would hold back every other | | |
| workers tell each other of their progress directly | not built: it is timely's job, and would be ours to get right | | |

A worker's share of a time is complete once its own inputs' shares are, unless rows come from elsewhere. So local operators
are run in order by a small agenda, and hand each other their frontiers directly. It also made the code simpler: an operator's
input is always a subscription to an outlet, where before it was a stream within a dataflow and a subscription between them.

## And then it was the exchanges

**Problem.** Idle still cost twice the goal, and `bench/workloads/unlike_views.py` has 1,561 exchanges where Marrow has 83. Each was a pair of timely
operators, whose every message and capability was accounted for on every worker, and each sent a chunk of its own to each worker.

**Options.** `cargo bench --bench operators -- --workers 12`, in cores, on a busy 32-core Xeon, one run each and with equal checksums.

| option | 100 scans/s | 400,000 scans/s |
| --- | --- | --- |
| each exchange a timely dataflow edge (commit `8623c5f`) | 0.53 | 6.73 |
| all exchanges on one timely channel, each followed by its sender's frontier (chosen) | 0.23 | 5.14 |

We had passed over this option above as "timely's job". But timely's protocol is for graphs with cycles, on channels that may reorder. Ours have
neither, and then all it takes is the least of twelve numbers: `crates/dataflow/src/wiring/exchange.rs`. Three things came with it. A worker sends another
one message a sweep, not one an exchange. Within a process, a share is a range of one chunk and not a chunk of its own. And between processes
a chunk is packed once, where timely's `Bincode` did it three times.

**Wrong guesses.** We first divided chunks among workers inside a timely pact. That hung: a pact must keep a message's count
of records, and with one worker it is bypassed. And a timely worker made without a timer never parks.
