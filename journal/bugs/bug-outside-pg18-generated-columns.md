# Published generated columns led to a snapshot for each commit

**Who found it.** An earlier tester (a model).

**How it showed.** On PostgreSQL 18, five inserts took six snapshots.

**Cause.** The stream had a column that the source's description left out.

**Fix.** From version 18 on, a generated column is replicated if it is published.

**Test.** `a_published_generated_column_is_streamed_without_another_snapshot` in `testing/program/cluster/postgres/versions.rs`. It [was seen to fail](../tests-seen-to-fail.md) without the fix.
