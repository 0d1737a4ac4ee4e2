# Planning from statistics

**Problem.** The planner assumed rates of 1, 100 and 1,000 by the kind of table, and broke ties between joins by node id. A review found that a join of
three tables without keys took under 0.1 s or built 250 million rows, depending on how many unrelated tables had been created first. Two queries
with a semi join or a left join above a self join were suspended after 640 million rows, where PostgreSQL takes 0.07 s.

## Where the figures come from

| option | why it was or was not chosen |
| --- | --- |
| A query at `CREATE`, as `ANALYZE` is | It reads the table, gives no rate, and needs a replica that is keeping up. |
| The gateway's sample of its input | It knows nothing of replaced, deleted or expired rows, or of other gateways' input. |
| **A sketch in each table's operator** | It sees the true changes, merges across workers, and is ready when asked. |

The sketch is a HyperLogLog of 1 KiB for each column, from the crate `hyperloglockless`, which accepts the hashes that a column can already compute.
A HyperLogLog cannot forget, so two generations are kept. Sketches are not saved. After a restart each is seeded from the first 20,000 rows of its
partition, which are sorted, so the distinct count of the column that they are sorted by can come out too low until new rows arrive.

The statistics that workers already publish are a second or two old. That would plan a view for empty tables whenever a script loads them and creates it
at once, which is the usual way to try a query. So the sketches have a request of their own, which waits up to 300 ms for the latest tick.

## When the figures are used

Queries share a join only if they order it alike, and measurements drift. So a new query is planned twice: from the figures that earlier views were planned
from, and from the measured ones. The measured ones are recorded and used only if their plan is 1.5 times cheaper, and unless it is four times
cheaper, only if it also adds less work to what is already running. One result is that no recorded plan
in the tests changed. The choice between narrow and whole state still uses fixed selectivities, because a very selective copy still tests every row.

Three things besides the order of inner joins put a filter above a join that multiplies rows. A semi or left join ended a block of joins
(`crates/plan/src/lower/join/regroup.rs`). Sharing a whole arrangement defers its filter. And three views that differ by a literal became one plan for
every value of it. The first two are now prevented by rule, and the third by its estimated cost.

From `CREATE` to the first answer, with two workers on a shared machine whose load average was about 170:

| query | PostgreSQL, in the review | DeltaFlow, in the review | now |
| --- | --- | --- | --- |
| three tables, after 0 to 11 unrelated ones | 0.03 s | no answer in 15 s, for six of twelve | 0.05 to 0.12 s |
| the same, written in the worst order | | | 0.06 s |
| semi join above a self join | 0.07 s | suspended | 0.19 s |
| inner join above a left self join | 0.07 s | suspended | 0.28 s |

## Planning again

**A wrong guess.** We meant to reuse `CREATE OR REPLACE`, and `REPLAN` does. But a replacement's history begins at the switch, so a subscriber that
happens to be reconnecting gets 410. That is acceptable when an administrator asks for it. When the engine decides, it breaks the promise of a
minute of history. [Replacing a view](replacing-a-view.md) rejected renaming a shadow view because its past is not the name's. Here the query is the
same, so it is. The shadow view therefore keeps its id, and takes the name once its history is full. The cost is that both plans run for about 70 s.

That is right only if two plans give the same rows, including where SQL leaves a choice. With different made-up statistics for each of its three engines,
the oracle found no difference in 80 seeds. The gateway also compares the checksums of the two histories before the switch, and cancels if they differ.

The referee ran a view that was created on empty tables on 12 nodes for 170 s, with 16 nodes killed or paused. The view was switched 69 s after
its replanning began, and every promise held.

**What it does not help.** No view of `unhinted_operations.py` or `text_keyed_network.py` was planned again in 30 s, since none of their plans is four
times too dear. Their joins are nearly all lookups, whose order the keys already decide. About 30% of their operators' time went to one computed
column in `numeric`. With that made cheap, no operator takes more than 4%.

The table gives CPU seconds per million rows, for 1.1 to 1.2 million rows sent to four workers in steps of 25,000 scans, each step waiting for all
views. It is one run each, nine at once, on a machine whose load average was about 150, so differences of a tenth mean little. Updates per row
are in brackets. "After" also includes [everyday numerics](everyday-numerics.md) and other changes of the same day.

| workload | before | after | after, with the views created once the preload was in |
| --- | --- | --- | --- |
| `unhinted_operations.py` | 46.3 (246) | 42.3 (242) | 41.2 (238) |
| `text_keyed_network.py` | 47.8 (143) | 42.2 (138) | 44.7 (133) |
| `marrow.py` | 8.9 (93) | 9.9 (93) | 9.1 (93) |

In a profile of `marrow.py`, updating the sketches took about 0.5% of the engine's samples, counting the extra hashing.

Measured figures thus give these workloads nothing. They pay for storing the stream again for each window and each small table's key, and for a first
phase of top-k that removes nothing when each group has only a few rows.
