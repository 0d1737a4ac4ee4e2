# A statement with a crafted list took several times what was counted

**How it showed.** Under `--memory 1GiB`, an `ORDER BY` of 800,000 terms was accepted and took the process past 1,126 MiB.

**Cause.** Every punctuation mark was charged as one of `INSERT ... VALUES`. A term of `ORDER BY` or a table takes three times that, and a join over twenty times.

**Fix.** Once a script has been split into tokens, and before it is parsed, each token is charged for the largest node that it can begin
(`crates/sql/src/parse/memory.rs`). A comma is cheap only in `VALUES`, `IN` and `ARRAY`. The script holds the greater of the two estimates.

**Test.** `a_list_is_charged_for_the_size_of_its_items` in `testing/engine/tests/writes/large_writes.rs`.

**Cost.** With `--memory 1GiB`, one statement can list about 130,000 rows of three numbers, where it could list 150,000, and fewer if they hold expressions.
The figures were measured on thirty kinds of list, and need measuring again when `sqlparser` is upgraded.
