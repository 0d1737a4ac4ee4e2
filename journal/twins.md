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

**Wrong guesses.**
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
