# The regular expressions of many workers overrun a small budget

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, a view matched 1,000 rows, each against a large pattern of its own. The process took 165 MiB with 8 workers, and 316 MiB with 16.
Before the fix of [found-627](bug-found-627-compiled-patterns-are-outside-the-budget.md), it took 571 MiB with 16. The answers were not affected.

**Cause.** Each thread keeps about 20 MiB of compiled expressions, which are charged to no budget (`crates/scalar/src/eval/pattern.rs`).

**Why it is open.** No fix was built. With less room, a row could evict the patterns that it needs itself, and [its view would be suspended](bug-found-628-compiling-suspended-a-view.md).

**Test.** `testing/known_issues/found/found-629-patterns-of-many-workers.py`.

**Cost.** None, since nothing was changed.
