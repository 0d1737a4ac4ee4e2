# A lookup that was overtaken by a shorter retention had expired rows

**How it showed.** [The history checker](../checking-the-promises.md), with seed 834, got one wrong answer. A lookup began together with an `ALTER TABLE` that shortened the retention from 40 s to 36 s.
It waited for workers that were restarting, and was answered at the very time of the alteration. Five of its twelve rows had expired at that time.

**Cause.** A worker may complete the tick of an alteration before it gets the new plans, and so publishes the old index for that one time. A lookup already refused an answer at the time at which its table got its retention.
But it took that time from the catalog for which it was planned, which knows nothing of a later alteration. It needs no fault, and is a sibling of [promises-02](bug-promises-02-query-by-a-former-retention.md).

**Fix.** The gateway also looks at the catalog of the answer's time. If a probed table got its retention then, the read runs as a query, which is refused for its earlier revision and bound again. Pages are read in the same way.
Prepared lookups were right, since any change of the catalog sends them the usual way.

**Test.** `a_lookup_that_is_overtaken_by_a_shorter_retention_has_no_expired_row`, in `testing/program/api/lookups.rs`. It runs a race twelve times, and checks only what must hold however that falls.
It failed in four runs of four without the fix, and passed in fifteen of fifteen with it.

**Cost.** None that matters. A read already waited for the catalog of its answer's time, to check its names.

**Review.** Lookups, prepared lookups, pages, stale reads, reads after a transaction's write and updates raced a shorter and a longer retention, two alterations in a row, `ADD COLUMN`, `TRUNCATE`, `PURGE` and a table's replacement.
Before the fix, one lookup and one page had an expired row in 105 rounds. After it, no read was wrong in 224 rounds, and no update brought back a row. `DELETE` was not tried.
Stale reads behave as they did: they are answered at once while the sequencers are stopped, and are refused as promptly at a gateway that is cut off from the log.
