# Rights on single columns were too few for a snapshot

**Who found it.** The tester of the connectors (a model).

**How it showed.** The source failed with "permission denied".

**Cause.** The snapshot filtered by `tableoid`, to leave out partitions that are attached meanwhile.

**Fix.** A user who may not read that column copies without the filter, and begins again if a partition has been attached. To filter only partitioned tables would have left those broken.

**Test.** `a_snapshot_needs_rights_on_only_the_published_columns` in `testing/program/cluster/postgres/meaning.rs`.
