# A purge failed a replacement that was being backfilled

**How it showed.** `REPLAN` answered "the view has been dropped" in 11 of 26 attempts that overlapped a `PURGE`. It never did once the `PURGE` had returned.

**Cause.** Whatever builds views again drops the shadow views that read the same tables. The statement that waited for them passed on their error.

**Fix.** The statement creates new shadow views if there has been a purge, or if a table or a view has been replaced. Dropping a shadow view by its name still fails it.

**Test.** `a_replacement_that_a_purge_overtakes_is_backfilled_again` in `testing/program/api/suspension.rs`.

**Cost.** A replacement waits for as long as purges come faster than it can be backfilled. It can be cancelled.

**Review.** For 55 s, 369 replacements and 70 `REPLAN`s of a join and of a view over it ran beside 22 purges, 10 truncations and 16 added columns. None failed, each replacement was in force when it returned, every read matched a model, and no backfill was left over.
