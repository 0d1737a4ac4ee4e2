# What a second opinion on a view may share with the first

**Problem.** Our tests say that views are right. A user has only our word for that, about a view of their own that has been through weeks of
changes, restarts and resizes. They should be able to check it, while it serves.

**Options.** This entry was written afterwards, from the code. Only the last was built or measured.

| option | what it would miss | what it costs |
| --- | --- | --- |
| compare the twins | a bug that both have, as they will | nothing, and gateways do it already |
| ask the view's query again, as a one-off | nearly everything, since equal plans are one node and it would read the very state in doubt | little |
| copy the tables out to PostgreSQL | nothing | a second server, and no copy is as of the view's own time while rows keep coming |
| **a new engine in the gateway, fed from the log's files** | a query that we misread, or an operator that is wrong from the start | a core, and a read of every row |

**Choice.** The last (`crates/cluster/src/recompute.rs`). It takes nothing from any cell, and computes once from whole tables what the cells came to
change by change. So it checks what only time can break. What it misses, [the oracle](oracle.md) looks for.

**What it costs.** Some two million rows a second (`bench/scripts/changing_rows.py`, `ca0dded`). **Look again** if people want it for tables of billions,
which would need a range of keys to be checked alone.
