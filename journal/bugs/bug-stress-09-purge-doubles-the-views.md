# A `PURGE` held two of every view of its table

**Who found it.** The tester of stress (a model).

**How it showed.** With 2,000 views, a purge took the process from 396 to 945 MiB of 512.

**Cause.** Shadow views were not counted. Even without them, a replica installed the renewed views before it dropped the old ones, as it also did for a `TRUNCATE`.

**Fix.** Shadow views are weighed like any others, and are left out if they do not fit. A replica first drops the old views whose nodes the new ones do not need (`crates/cluster/src/replica/driver/running_views.rs`). The case peaks at 459 MiB.

**Test.** The weighing has the tests of [stress-03](bug-stress-03-view-limit-ignores-workers.md). The tests of purges check the answers after the early drop, but only the reproduction measures what it saves.
