# Large transactions overrun a budget of 256 MiB

**This bug is still open.**

**How it showed.** Under `--memory 256MiB`, six sessions each inserted 60 MB in a transaction. Three were kept, and the process took 305 to 311 MiB, where 281 are allowed.
Their commits then got 429, because the process was over its budget. Under 512 MiB the same load took 444 MiB, and the three committed.

**Cause.** [Batches follow the budget](bug-found-352-batches-ignored-the-budget.md), but transactions do not. One may have 64 MiB under any budget, and a gateway's room for uncommitted rows is at least 256 MiB
(`MIN_IN_FLIGHT_BYTES` in `crates/gateway/src/gateway.rs`).

**What has been done.** No fix has been tried. The room cannot be made smaller by itself, because a limited token's share of it must hold the largest transaction.
So the documented limit of a transaction would have to follow `--memory` too.

**Test.** `testing/known_issues/found/found-480-large-transactions-under-a-small-budget.py`.
