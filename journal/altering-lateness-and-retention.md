# Altering lateness and retention

**Problem.** A table's `lateness` and `retention` were fixed for life, so history could not be loaded into a table that would later seal. Altering them naively breaks
three promises. A longer lateness moves `sealed` back. A longer retention brings back expired rows, which are still in the log's files for up to a sixteenth of the
retention, and so makes a replica that starts from those files disagree with one that does not. And a resent batch would be judged by other limits than the first time.

**Choice.** A table keeps its former limits, each with the time of the tick that ended it. Each cutoff is the latest that any of them has reached, which is a function of
commit time that never goes back and whose past never changes (`crates/model/src/time_limits.rs`). The log fills in the tick's time when it applies the change.

Three races needed more than that.

| race | options | choice |
| --- | --- | --- |
| Rows that were judged just before a stricter lateness are stamped up to 4 s after it. | Delay the alteration by 4 s, and have the statement wait. Or admit no segment that was judged before it. | The second. The writer already judges a segment again once it can never be admitted, so the cost is one tick. |
| A gateway gets `complete` from the workers and the catalog from the log, and may not know yet that the lateness is longer. | Wait for the log before each `complete`, which adds to every subscriber's delay. Or let the old lateness apply for a while. | The second, for 10 s. Only a gateway whose log is further behind than that waits. |
| A view has `sealed` from one table, and a second table gets its first, longer lateness. | Start the second at the first's cutoff, which surprises its producers. Or refuse. | Refuse. A subscription that mixes the two ends. |

Lateness is in no plan but that of `EMIT FINAL`, so a table's node is identified by the lateness that it was created with. Retention is different: the table's schedule is
sorted by the time of expiry, a filter that outlasts the retention is left out, and top-k forgets rows by it.

| option for retention | what speaks against it |
| --- | --- |
| A new table with the old rows | Batches on their way would fail, and a transaction can copy only a million rows. |
| Start every shard again, as a purge does | Views of other tables stop too. |
| Shift the schedule in place | It is the only option with no pause, but every plan that used the retention must be found and rebuilt all the same, and checkpoints, slices and rescaling would each need the shift. |
| A new version of the table's node, as for [an added column](adding-a-column.md) | The table is copied, and all its views are built again. |

We chose the last, which needed only an order among versions. The rows that expired under a former retention are dropped by the table's operator, so no file is rewritten for them,
unless the table is to [take old rows again](taking-old-rows-again.md).

With 20 million rows and one view, on two workers of a development build, setting `lateness` took under 0.1 s. Setting `retention` and reading the view took 3.1 s, and 4.4 s of
CPU. That is one run on a busy machine.

**A trap.** A transaction that alters the retention and then reads the table would have installed the new version on the workers, and a `ROLLBACK` would not have brought the
rows back. Such a read now goes to the committed version.

**Look again** if the retention of a table with billions of rows must grow without a pause. A shorter one is [prepared in the shadow](purging-without-a-pause.md).
