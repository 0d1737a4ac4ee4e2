# Former catalogs overran the budget

**How it showed.** Under `--memory 256MiB`, one plain view was replaced 80 times. With a constant of 3 MB the process peaked at 915 MiB, and with a list of 100,000 numbers at 865 MiB.
Beside 30,000 plain views, creating 80 more took it from 231 to 618 MiB. The memory was not given back.

**Cause.** Each writer remembers the last 64 catalogs, [so that a read can tell what its names meant](bug-found-55-read-overtaken-by-a-swap.md). Only their number was limited.
They share the definitions that they have in common, but each has its own maps, and keeps alive the definitions that have been dropped since.

**Fix.** A writer keeps the newest former catalog, and others up to an estimated 8 MiB (`crates/log/src/writer/former_catalogs.rs`). With a thousand views that is still all 64.
A later catalog would not do for checking names, since a name may pass to another view and back. So the names that each of the 64 lost are remembered without it.
A lookup that no longer finds its table in the catalog is left to a dataflow, since it cannot tell when the table got its retention.

The two replacements now peak at 203 and 232 MiB, and end at about 120 MiB. The 80 views beside 30,000 add 15 MiB. Those 30,000 [overrun the budget by themselves](bug-found-736-plain-views-are-not-limited.md).

**Limits.** The estimate counts tables, views and comments, and judges a view by its text and its columns. It leaves out roles, tokens, connectors, purges, the planner's choices and ad-hoc queries, whose effect was not measured.

**Tests.** Both tests in `crates/log/src/tests/former_catalogs.rs`. No test covers the lookup.

**Cost.** Each change compares the two catalogs once in each writer. With a large catalog, a subscriber to `*` that lags by several changes may be told of a new view before it has reached that view's time, as it was after 64 changes.

**Review.** A view of 600 kB was replaced again and again, so that few former catalogs were kept. Meanwhile names were swapped, a view was replaced, a retention was altered and a grant was given and revoked.
On one process and on two shards, about 18,000 reads, lookups, queries, stale reads and reads as of a time were each right for their time, and none went beyond a grant.
Beside 600 materialized and 6,000 plain views, 85 replacements and swaps failed no read, and a fast and a slow subscriber to `*` ended with the right content.
The change to lookups made an earlier wrong refusal about twice as frequent. That is [found-750](bug-found-750-lookup-refused-during-a-truncate.md), which has been fixed.
