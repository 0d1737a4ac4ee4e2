# One very large group held up the other views of its worker

**How it showed.** Among many costly views, [a bystander had waited for over a second](../bounded-steps.md), and no single view had shown it reliably.
One does: on one worker thread, each insert under `row_number() <= 1400000` kept a bystander waiting for 0.7 s. It now waits 0.02 s.

**Cause.** Only window functions offloaded their large stretches. Reading the other operators found three kinds of work that a worker did without yielding.

| kind | where |
| --- | --- |
| A whole group, of up to a sixth of the budget | A list aggregate, a top-k with a vast limit, the numbering of its winners, and the derivations of one row of a recursion |
| Reading that takes no memory, and so had no limit at all | A refill of a top-k or a window's frame that passes deleted rows, and a percentile that a row with many copies moves far |
| Waiting for a reservation that another thread holds | All the first kind, and a row whose values take over 16 MiB. This is why it took several costly views to show. |

**Fix.** These operators now compute a revision from snapshots, and apply it afterwards. A worker gives up on a group that needs over 16 MiB, over 65,536 stored updates, or memory that is
not free. Another thread then computes it, and the worker applies the result in pieces (`in_batches` in `crates/dataflow/src/operators/workspace.rs`). A row that needs a reservation is
offloaded too, so no worker ever waits for one. A worker also yields between the halvings of a batch.

**Test.** `crates/dataflow/src/operators/workspace_tests.rs` keeps offloaded work from starting, and checks that each operator yields without a result.

**Cost.** An offloaded group costs a thread and the attempt that was given up, which is some 10 ms at most. The large groups of one worker take turns, as they did before.
A single row is still never divided, so the worker copies a list of up to 16 MiB in one step when it stores it.

**Review.** [The comparisons of found-290](bug-found-290-ties-are-read-for-each-part.md) also had groups and rows that are large enough to be offloaded, and no answer differed. One list needed over 64 MiB, and was refused with that reason.
By reading, an offloaded computation uses only snapshots, has as large a stack as a worker, and is applied before the next batch is computed.
