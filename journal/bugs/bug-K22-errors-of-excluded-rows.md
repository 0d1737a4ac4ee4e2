# Views failed on rows that their queries exclude

**Found by** the review of the known issues (a model).

**How it showed.** A row that only a `LIMIT`, a `NOT EXISTS` or a recursion excluded, or that overflowed in a subquery, failed the view.

**Cause.** An error was raised where it arose, unless a search for partners could excuse it.

**Fix.** Now [errors travel with their rows](../errors-that-travel-with-their-rows.md). That entry has the cases that remain.

**Test.** `testing/engine/tests/writes/excluded_rows.rs`.
