# A dashboard's live queries filled the catalog

**How it showed.** Each of a dozen subscriptions put 24 MB of column names in the catalog. The process was killed, and again at
each start.

**Cause.** Only the text of a live query was bounded. `*` can copy a long name a thousand times, and constants can grow as well.

**Fix.** The names of a live query's columns may take 128 KiB. A role's views and live queries together may take 12 MiB of the
catalog, beyond the first 64 KiB of each. A gateway remembers only small bound queries.

**Test.** `a_role_cannot_fill_the_catalog` in `testing/program/api/intruders.rs`, and the fault `hostile-tokens`.

**Cost.** What passes these limits is refused as `too_large`.
