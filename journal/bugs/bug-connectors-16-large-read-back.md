# A large TRUNCATE or update stopped a source

**How it showed.** The source tried the same transaction for ever, and mostly said `running`.

**Cause.** The rows that it reads from its own table were over the limit on a query's answer, and that error was passed
on. Each attempt reported `running` before it had done anything.

**Fix.** That error now means that the transaction is too large, which leads to a snapshot. A source that has been
failing says `running` only once it has made progress.

**Test.** `large_values_that_are_too_many_to_read_back_come_from_a_snapshot` in
`testing/program/cluster/postgres/sources.rs`.

**Cost.** None.
