# A dashboard's live queries filled the catalog

**How it showed.** Each of a dozen subscriptions put 24 MB of column names in the catalog. The process was killed, and again at
each start.

**Cause.** Only the text of a live query was bounded. `*` can copy a long name a thousand times, and constants can grow as well.

**Fix.** The names of a live query's columns may take 128 KiB. A role's views and live queries together may take 12 MiB of the
catalog, beyond the first 64 KiB of each. A gateway remembers only small bound queries.

**Test.** `a_role_cannot_fill_the_catalog` in `testing/program/api/intruders.rs`, and the fault `hostile-tokens`.

**Cost.** What passes these limits is refused as `too_large`.

**Review.** A role opened 32 live queries at once and then tried eight views, with names just under the limit, with 3 MB of constants each, or with 900 columns in each of 26 subqueries. Those with constants were refused after the fourth. Under `--memory 512MiB` the peak was 296 MiB, counting a restart after each case.
