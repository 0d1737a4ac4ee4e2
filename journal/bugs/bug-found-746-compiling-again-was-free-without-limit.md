# One row could hold a worker for as long as hundreds of patterns take to compile

**How it showed.** A role with `LOGIN` had a worker compile 100 patterns that are small but costly, one for each row. A second query, with 2,200 trivial patterns, made the process free them all.
A third matched one row against all 100. In a debug build, that held up every view for 7.8 s, and the last two queries could be repeated at will.
Before the fix of [found-629](bug-found-629-patterns-of-many-workers.md), the third query took 0.1 s at most. No release had this bug.

**Cause.** A row or a statement compiled again, free of charge and without limit, whatever its thread remembered and the process had freed. A thread remembers up to 512 patterns, each of which may take a whole row's work.

**Fix.** One budget may compile again only twice a row's work free of charge, and is charged for the rest (`repeat` in `crates/scalar/src/work.rs`). It holds what it has compiled again until it ends,
so other threads cannot make it compile a pattern repeatedly. Whatever fits on a thread that has compiled nothing therefore still always fits. That includes every `PURGE`, which starts so.
The third query is now refused after 1.3 s of CPU time.

**Test.** `a_budget_compiles_only_so_much_again_free_of_charge_and_nothing_twice`, in `crates/scalar/src/eval/pattern.rs`.

**Cost.** A row may take three times as long as its work allows. A row with more than ten of the largest patterns [could already fail when its thread lacked them](bug-found-628-compiling-suspended-a-view.md),
and may now also fail when the process has freed them. While a row or a statement runs, it may hold about 16 MiB of expressions that the process no longer counts.

**Review.** A limited token kept making the two replicas of a cluster free their patterns. Meanwhile a `PURGE` ran over rows on both sides of its limit of work, two views used six and nine large patterns, and a `CHECK` used four.
The views were the same on each replica alone and after a restart, and every outcome was the same as before the fix of found-629. In 150 random sequences of patterns, freeing them never changed what a fresh thread was charged.
The new unit test passed 340 times. The review found [found-760](bug-found-760-a-query-suspends-a-view-of-costly-patterns.md) and [found-761](bug-found-761-compiling-again-froze-a-gateway.md).
