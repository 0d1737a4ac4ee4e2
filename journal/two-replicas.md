# Losing a worker should cost nothing, and nobody should have to decide what happens next

**Problem.** A cell is one timely computation, and fails as a whole. Answers must stay fresh while any one of its processes
is dead, paused or cut off, and the cell must come back by itself, on a spare if there is one.

**How we knew.** Even a quick restart takes 3.2 s (`checkpoints.md`), and the goal is never to be a second behind. So a
second cell must already be running. What was open was who forms the cells, and how a gateway goes from one to the other.

**Options.** Weighed, not built.
| question | option | what it costs |
| --- | --- | --- |
| who places | a leader, with leases in etcd | a role that must itself fail over, and state that an old disk can bring back |
| | fixed seats, and a list of spares | two cells can still want the same spare |
| | **idle workers found a cell whenever they see fewer than two** | each polls each other five times a second; a partition can make a third cell for a while |
| which twin | follow one, and fail over on a timeout | every fault costs the timeout, and a short one misfires |
| | **take each view's each time from whichever is first** | twice the traffic to each gateway |

Agreement is not needed because a cell is a function of the log: a wrong count of cells wastes cores or time, and that is all.

**Measured.** `referee/run --rate 5000 --nodes 24 --seconds 90 --faults kill,pause --fault-roles worker`, on an 8-core VM:
two cells of six processes and two spares, 12 faults. It passed, with freshness p50 76 ms, p99 146 and at worst 223, on one
connection throughout.

**At peak.** `referee/run --rate 400000 --nodes 12 --isolate --seconds 120 --faults kill,pause,cut --fault-roles worker`, on a quiet
32-core machine, one run each:

| commit | threads in each twin | p50, p99, worst, in ms | a killed worker is back in |
| --- | --- | --- | --- |
| 8623c5f | 8, all of them busy | 602, 1,346, 1,595 | 17 and 36 s |
| 13ed5d4 | 12, with a faster dataflow | 99, 165, 295, on 13.8 cores in all | 5 to 8 s |

With the other roles struck in the same way, the worst was 903 ms for gateways (at 2e0a1c9; 500 of it is the sender's own patience), and
at c541d27 281 for stores, 302 for sequencers and 442 for etcd.

A twin catches up only by the cores that it has to spare, so a lone pair gets more threads than it needs to keep up. That
isn't free at low rates: at 50,000 a second, twins of 12 threads took 3.7 cores, and twins of 3 took 2.1 on another machine.
At 8623c5f the survivor was not starved by the other's recovery: it was saturated to begin with.

**Under every fault.** `referee/run --rate 50000 --nodes 12 --isolate --seconds 300 --lateness 60 --retention 75 --faults
kill,pause,cut,wipe,rollback,kill-all --max-failover 2` passed for seeds 1 to 5 at 71f05ff, on 8-core VMs: 152 faults. With one node
out the worst freshness was 973 ms. Killing all twelve, for 1 to 3 s, cost 4 to 7 s. Seed 1 failed at b6f4742, on a machine under
a load of 160, where the cluster could not keep up even between faults: no answer was wrong, but five faults outlasted the 2 s, and one
restart of everything took 80 s.

At 38dea95 the same five seeds (153 faults) broke no promise, and with one node out the worst was 785 ms. Seeds 2, 4 and 5 passed. Seeds 1
and 3 were declared invalid, because the referee, which shared the 8 cores, sent late: at worst by 513 and 817 ms, where it allows itself
500. At 0c1ff6a we ran those two side by side on 32 cores, with two builds going on: a mistake, since both were invalid again, by
3,041 and 1,748 ms. Their 60 faults broke no promise. Seed 1 passed at a21b38a, run once and alone; seed 3 has not been run there.

**Wrong guesses.**
- "Caught up" meant within 3 s of the log, so that overload alone would not make a cell unready. But then a twin that had been
  paused for 2 s counted at once, and losing the other would have shown. A squad is now whole only when its twins are level with
  each other. Likewise a gateway that returns was ready at its first bulletin, before most of its views had come.
- We first gave up on a member after the wire's usual 750 ms of silence. But haste buys nothing while the twin is at work,
  and ending a cell is dear, so it is now 3 s. One-off queries don't wait for that: they go to the twin after 400 ms.
- Timely reports a lost peer by panicking, in several threads of every process. With `RUST_BACKTRACE` set they all loaded
  debug symbols at once: on a busy machine, the cluster grew by 1.2 GB across one kill, and freshness reached 7 s. Those
  panics are no longer printed.
- We meant a cell that is far behind to merge ticks. Twins would then declare different times, and a subscription could
  not resume from one on the other. Yet a cell that is too slow for even empty ticks never catches up. So it is the
  sequencer that spaces ticks out, for both twins alike.
- We gave a view that is still catching up no time limit, since large tables take long. The fault suite made one that would
  have needed 64 billion rows, and nothing stopped it. Its budget is now in work done for each row of its tables.

**Choice.** The bold rows. Look again beyond a few dozen workers, where the polling grows with the square of their number,
and when a plan is cut into leaf and merge cells, which must then be told which partitions are theirs.
