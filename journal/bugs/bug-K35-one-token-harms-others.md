# A role or a token can harm others

**Found by** the author of the manual (a model).

**How it showed.** The manual lists the ways among the threats, as K35 and K36.

**Cause.** Roles share the workers, and `MEMORY LIMIT` is checked once a second.

**Fix.** We tried what the contract promises, once each. In 512 MiB, 24 connections of a role with a limit of 32 MB ran exploding joins for 30 s. The process peaked at 374 MiB, and a write and a read of another view never took over 0.6 s.
In 256 MiB, eight tokens sent batches of 2 and 15 MB over 32 connections. Every small batch of a ninth was accepted within 1.4 s. The process peaked at 210 MiB, and at 285 with the file of a development build, where 281 are allowed.

**The rest is open,** as missing features: roles have no quotas of CPU or disk, and their own views are not under their `MEMORY LIMIT`. That one row fails a view is promise 2, and `earliness` refuses rows that are dated ahead.

**Test.** `testing/known_issues/limits/entry-35-own-view-passes-the-memory-limit.py`.
