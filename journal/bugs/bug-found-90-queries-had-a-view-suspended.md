# A role's live queries had an administrator's view suspended

**How it showed.** Under 256 MiB, a role with the default limits subscribed to 30 queries of 5 MiB each. A healthy view of 6 MiB was
suspended, and stayed so until an administrator resumed it.

**Cause.** When memory ran short, the costliest were stopped, whether they were views or queries. Many small queries could fill the memory
and leave a view as the costliest.

**Fix.** Ad-hoc and live queries are stopped first, as long as they hold a tenth of the state. Only nodes that no view uses count for that,
so queries cannot shield a view that really is too large. The same holds for a full disk.

**Test.** `queries_are_stopped_before_a_costlier_view_if_that_frees_enough` in `crates/cluster/src/replica/resources_tests.rs`.

**Cost.** A view that is too large may be suspended some seconds later, after the queries have been stopped.
