# One long `INSERT` took 200 times its size

**How it showed.** An `INSERT ... VALUES` of 7 MB took a process with `--memory 1GiB` to 1,613 MiB.

**Cause.** Only roles with limits were charged for their statements, and nobody was charged against the process's budget.

**Fix.** Before a script is parsed, its memory is estimated from its punctuation, in which a semicolon counts for a whole
statement. All the statements at a gateway may take half of
the budget, and one that does not fit is refused as too large. Short statements always run.

**Test.** `a_statement_whose_syntax_would_not_fit_in_memory_is_refused` in `testing/engine/tests/writes/large_writes.rs`.

**Cost.** With `--memory 1GiB`, one statement can list about 150,000 rows of three numbers, and one script can
have about 40,000 statements. More need `COPY`, several statements,
or more memory.
