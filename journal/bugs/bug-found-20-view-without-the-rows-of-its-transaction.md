# A read `as_of` a constraint's own millisecond showed an empty view

**How it showed.** After `ADD CHECK`, a read of a view as of the millisecond before the statement's stamp had no rows, although
the table had never been empty. The same held for any view that a transaction with rows had created, replaced or built again.

**Cause.** Such a transaction's definitions take effect one millisecond before its rows, and the history of its views began then.

**Fix.** The log notes that those views stand for their names only from the rows' stamp. `as_of` and `after` an earlier time get
410, as they do for any time before the change. Other reads, lookups, live queries and sinks begin at a head of the log, which is
never that millisecond. Archives are covered by [found-40](bug-found-40-archive-reads-between-copy-and-rows.md).

**Test.** `no_read_shows_the_definitions_of_a_transaction_without_its_rows` in `testing/program/api/ingest.rs`.

**Cost.** None. At cluster version 1 the note is not saved, so a gateway that starts from a later snapshot lacks it.
