# Breaking slabs, key tables and resting operators

Each mechanism was read for what it assumes, and a case was built where an assumption had no guard.

## What broke

- [Coded slabs were restored into the spine](bugs/bug-coded-slabs-restored-into-the-spine.md), which gave wrong rows. It assumed that state which was once large enough to cut still is.
- [A run of retractions was coded without end](bugs/bug-retractions-coded-without-end.md). It assumed that coding a run leaves less to code.

## What held when it was run

`views_of_a_stream_that_ebbs_and_is_altered_equal_their_queries` compares six kinds of view with an engine that never restarts. It draws null, hot, late and far-future rows, deletes, outages, added columns and other retentions. It restarts with other budgets, threads and processes, and with key tables that turn into runs. About fifty seeds passed with the fixes, and half of those could alter the retention. Without the first fix, one seed in six failed.

## What held on reading alone

| Suspicion | Why it holds |
| --- | --- |
| A derived node or a band join takes a key table's unsorted output for sorted | The planner gives them only streams and `Arrange` nodes, which sort each piece |
| `Snapshot::runs` is reached on coded state | Only multisets are coded. Band joins read ordered state, and probes decode their rank first |
| A row is in both a slab's sort and the late schedule, or in neither | The horizon moves in the call that takes the sort's snapshot |
| A reused id meets an old coded row | A run of keys goes only when no coded run reaches into its ids, and a snapshot keeps its own |
| A join retracts one key of a key table twice in a time | A table gets a tick as one chunk, and a top 1's output is netted |
| A shared probe is stale, or its address is reused | Each write clears the probes, and each keeps its columns alive |
| A handed-over run is overtaken | Every write, and every loss of cached keys, appends it first |
| A frontier overtakes rows, or passes a failed operator | Rows are queued before the post, and any delivery ends the rest |

## Left

- `Sortedness::AsArranged` is claimed for keyed tables and top 1, and is untrue of them. No reader depends on it today, but the check in `pipelines.rs` would not catch one that did.
- `TRUNCATE`, `PURGE`, sliced backfills and colliding ranks were not run on coded slabs here.
