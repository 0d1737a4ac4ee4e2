# Many window functions over one long value exhaust the memory

**This bug is open.**

**How it showed.** Under `--memory 512MiB`, a dashboard subscribed to 200 calls of `first_value`, each with a frame of its own, over one string of 10 MB. The process was killed at 1.5 GiB, and so were the next three. The fifth start lasted.
With 60 calls the query was stopped, after a peak of 1,288 MiB. This is a sibling of [access-04](bug-access-04-repeated-values.md).

**Cause.** The window operator reserves memory for the rows that it reads. Each call then builds a column with its own copy of the strings that it picks (`column_sharing_repeats` in `crates/dataflow/src/operators/window/folds.rs`), and the limit on a row applies only afterwards. The cause was read, and not traced.

**Why it is open.** It was found too late to test a fix, and none was tried. The columns could share the input's strings, or each call could be charged. Either changes the memory of every view that has a window function over text, and so which of them are suspended.

**Test.** `testing/known_issues/found/found-561-many-windows-over-a-long-value.py`.

**Cost.** None, since nothing was changed.
