# One subscription exhausted the memory, and again at every start

**How it showed.** A dashboard subscribed to a query of 2 KB that selected one string of 15 MB a thousand times. The process was
killed, and so was each one that followed.

**Cause.** A column that is selected again shares its memory, and so was never charged, but the row takes 15 GB once it is packed.
The process died outside any operator, so no view was blamed, and the live query stayed in the log.

**Fix.** A map is charged for the long strings that its output gains, so its pieces shrink, and one row that is too large fails
its query. No operator may output a row of more than 64 MiB, which also stops joins from doubling one. Whatever else a live query
may do, a replica whose last three starts did not last drops all live queries before it plans anything
(`crates/cluster/src/replica/failed_starts.rs`).

**Test.** `a_row_that_repeats_a_long_value_too_often_stops_only_its_query` and
`a_server_that_keeps_dying_soon_after_its_start_drops_the_live_queries_that_never_caught_up` in `testing/program/api/intruders.rs`, and the fault
`hostile-tokens`.

**Cost.** A view with a row of more than 64 MiB is suspended. After [many failed starts](bug-found-02-kills-drop-live-queries.md), live queries are created
and computed again. A worker's folder has a new file, `failed-starts`, which is only a hint.

**Review.** About 25 other live queries that repeat a long string were run under `--memory 512MiB`, with arrays, `concat`, `format`, series, `DISTINCT` and a recursion among them. Most stayed within the budget. Functions that build JSON ended the process ([found-560](bug-found-560-json-copied-its-arguments.md)), and so did many window functions ([found-561](bug-found-561-many-windows-over-a-long-value.md)). In each case the server came up by itself within six starts.
