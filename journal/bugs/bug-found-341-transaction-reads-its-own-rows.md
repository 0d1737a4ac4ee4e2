# A transaction that read its own million rows ended the server

**How it showed.** A transaction inserted a million rows of seven columns and counted them. A server with `--memory 512MiB` took 1,902 MiB, and three such transactions
took it past 2,500 MiB. This is a sibling of [access-19](bug-access-19-write-gathered-before-its-size-is-checked.md).

**Cause.** The uncommitted rows become constants of the query. Those take 24 bytes for each value, are copied about ten times, and were charged to nobody.

**Fix.** The statement first reserves that much of the gateway's memory for statements. For five shapes of table, the estimate was between 0.9 and 1.2 times the peak of the process.

**Test.** `a_transaction_cannot_read_more_of_its_own_rows_than_there_is_memory_for` in `testing/program/api/intruders.rs`.

**Cost.** With `--memory 1GiB`, a statement can read about 280,000 uncommitted rows of seven numbers, or half as many for a limited role or a table with a key.
Twice as many used to fit. Each such statement nets its transaction's changes once more.

**Review.** A role read 200,000 uncommitted rows directly, through a view, and thirty times in one query. The answers were right, and the peak was 206 MiB of 512. A view over a hidden table, and a table that the role may only write, were refused.
