# A table that was mended and unpublished at once stopped its source

**Who found it.** The tester of the connectors (a model).

**How it showed.** The source said that the table lacked refused rows, and the changelog had no step for that.

**Cause.** A commit that changes the publication is replaced by a snapshot, which no longer has that table.

**Fix.** The changelog has the step. The stop stays: nothing wrong is stored, and the cure that it names works.

**Test.** `the_count_of_refused_rows_follows_snapshots_truncations_and_options` in `testing/program/cluster/postgres/refused.rs` has the stop and its cure.
