# A source froze an unlogged or foreign partition

**How it showed.** A published table had a partition that was unlogged or foreign, or was made unlogged later. The
snapshot had its rows, no change to them ever arrived, and the source was `running`.

**Cause.** PostgreSQL refuses to publish such a table by name, but lists it through its parent, and logs none of its
changes.

**Fix.** Every check of the catalog looks for such a partition. The source fails and names it, and takes a snapshot once
it is logged or gone.

**Test.** `a_partition_whose_changes_are_never_streamed_stops_the_source` in
`testing/program/cluster/postgres/changes.rs`.

**Cost.** A source that has such a partition stops, even if the partition never changes.
