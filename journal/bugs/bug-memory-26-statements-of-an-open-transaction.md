# An open transaction kept its statements outside any budget

**How it showed.** A transaction with 12 MB of `DELETE` statements took a process with `--memory 512MiB` to 1,036 MiB.

**Cause.** A transaction keeps the syntax tree of each statement that may have to run again, and only roles with limits were
charged for those.

**Fix.** The charge that [memory-24](bug-memory-24-syntax-of-a-long-statement.md) describes lasts until the statement is dropped.
Once the gateway's share is spent, a transaction or a connection that keeps many statements is refused another.

**Test.** `a_transaction_may_not_keep_more_statements_than_fit_in_memory` in `testing/engine/tests/writes/large_writes.rs`.

**Cost.** Under a small budget, a transaction may be refused before it has 100,000 statements.
