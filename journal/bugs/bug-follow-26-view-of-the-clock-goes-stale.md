# A serializable transaction relied on a row that had left a view by `now()`

**Found by** the tester who followed up leads (a model).

**How it showed.** A parcel was both shipped and released.

**Cause.** Only retentions set a deadline.

**Fix.** Such a view is computed as of the stamp, by [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `a_view_of_the_clock_is_true_at_the_stamp` in `testing/engine/tests/writes/expiry.rs`.
