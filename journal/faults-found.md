# What the fault suite found

Each breach that [the fault suite](../docs/faults.md) has caught, and its cause once known. `B` is the `deltaflow` program.
A seed repeats the faults but not their timing.

## A new view that explodes is not suspended

**Seen.** 4,000 rows share a key, and then a view is created that joins them with themselves twice over. Two minutes later reads
of it still neither answer nor say that it is suspended, nothing has been logged, and it is still using its workers. The other
views go on, and no answer is wrong. When the view comes first and the rows second, it is suspended after 90 s.

| command | the view | restarted meanwhile |
| --- | --- | --- |
| `faults run --bin B --shape wide-cluster --seed 81 --faults exploding-view` | `count(DISTINCT a.n * b.n + c.n)` | no |
| `faults run --bin B --shape serve --seed 91 --faults exploding-view,overload` | the same | yes |
| `faults run --bin B --shape serve --seed 30 --isolate`, before there was a memory budget | `a.n, b.n, c.n` | yes |

**Cause.** The time budget judged only views that had begun, since a new one over large tables may rightly take hours. These
made a single row, or none yet, so they tripped no budget of memory either. A restart led to the same place by another road: a
straggler is left out of checkpoints, so it came back as a view that had not begun, and its 90 s never ran out.

**Fix.** A view that stands still, new or not, has a budget of work for each row that its tables hold
(`crates/cluster/src/cell/stall.rs`), counted over all the processes of its cell. The last row has passed since views that change by too much at one time are suspended.

## A store says that it has caught up while its files are damaged, and acknowledged rows are lost

**Seen.** `faults run --bin B --seed 150 --seconds 300 --faults flip-bits,truncate,kill-all,kill-role,kill-all-lose-disk`. By chance
one Parquet file was damaged on each of the three stores within four seconds, each time while that store was stopped, and each time
after `cluster up` had returned for the one before. None noticed for 18 s, and by then no good copy was left. Once a cell needed the
file, its workers exited at every start. No answer was wrong. `--faults damage-each-in-turn` was added to do this on purpose.

**Cause.** Not yet known.
