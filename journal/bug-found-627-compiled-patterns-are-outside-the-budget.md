# Hundreds of large regular expressions overrun a small budget

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, 600 rows were sent to a table whose default matches a large regular expression that differs for each row.
The process took about 400 MiB, and another token's large batch was held back for 9 s. The answers were not affected. Release 0.1.0 refuses that pattern as too complex.
A view that matches each row against a pattern in that row took a process with two workers to 581 MiB, also from 600 rows.

**Cause.** Each thread keeps up to 256 compiled expressions, whatever their size, and they are charged to no budget (`crates/scalar/src/eval/pattern.rs`).
That was found by reading the code, and not with a profile.

**Why it is open.** No fix was built. Keeping fewer would also change the work that views are charged for compiling.

**Test.** `testing/known_issues/found/found-627-default-with-a-new-pattern-for-each-row.py`.

**Cost.** None, since nothing was changed.
