# A long load beside a large view can overrun a budget of 256 MiB slightly

**How it showed.** Under `--memory 256MiB`, 36 batches of 12 MB went into a table with a key, under a view that keeps the greatest text of each of 60,000 groups.
Three loads of five peaked at 286 to 293 MiB, where 281 are allowed, and one restart of five at 291 MiB. Every row was there. These figures are those of a development build on a very busy machine.

**Cause.** It is not known. Before the fix of [found-641](bug-found-641-replay-of-large-transactions.md), the loads peaked at 281 to 308 MiB.

**At first.** With [the attempt at memory-02](bug-memory-02-one-sparse-batch.md), one load still peaked at 285 MiB. No other fix has been tried.

**The fix in 0.4.0.** (K47) A large input waits up to 3 s until [the tree of reservations](../one-tree-of-reservations.md) has room for its copies. The case peaks at about 281 MiB. That is the whole resident size of a development build, of which 69 MiB are the program's file. Only the reproduction measures this.
