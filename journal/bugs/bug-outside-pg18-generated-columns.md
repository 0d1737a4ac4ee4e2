# Published generated columns led to a snapshot for each commit

**Who found it.** An earlier tester (a model).

**How it showed.** On PostgreSQL 18, five inserts took six snapshots.

**Cause.** The stream had a column that the source's description left out.

**Fix.** From version 18 on, a generated column is replicated if it is published.

**Test.** None in the suite, whose PostgreSQL is older. The reproduction was run against version 18.
