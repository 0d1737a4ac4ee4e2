# A table that lacks a refused row fails its readers

**Problem.** A PostgreSQL source set aside a row with `infinity` or `NaN`, and every view then answered without it. Only `SHOW SOURCES` and an alert said so.
The failure that replaces this must begin and end at the stamps of the rows, be the same on every replica, and reach subscribers and sinks.

**Options.** Only the last was built, so there are no timings to compare.

| option | why not |
| --- | --- |
| Suspend the views by a change to the catalog. | The change is not at the stamp of the rows, so one wrong time is declared. Resuming computes the views again. |
| Raise an error for each row of `NAME_refused`. | Users delete from that table, sources may share it, and a snapshot does not replace it. A million refused rows would be a million errors, which suspends a view. |
| Keep a hidden table of the keys of the missing rows. | It needs a delete there for each change upstream, and the key of a row that is too large to receive may be unknown. |
| Count the missing rows, and keep one row with the error in a hidden table. | Chosen. |

**The count needs no list.** A row that PostgreSQL updates or deletes is either in our table or missing. So while a table lacks rows, the source asks which of a commit's former keys the table has,
and the others were missing. Without a key, the stream gives the whole old row, which was missing if it does not fit. The counts are committed with the offsets.
A row that was purged here is absent too, so in a table that has been purged, an absent key leads to a snapshot.
A table that lacks nothing costs no query and no write.

**The guard.** The hidden table is created with each staging table, and so is swapped in with it (`crates/catalog/src/guard.rs`). The planner adds its check to the error nodes of each view that reads
the table, beside the view's plan, so sharing and parameterized plans are as they were. The dataflow did not change. An ad-hoc query is united with the check, and a lookup probes the guard as one more input.
The source's own queries do not go through the gateway, and so still work while the table is broken.

**Costs.** A lookup of a replicated table takes one more probe. `DROP SOURCE` computes the views of its tables again, since their plans lose a node. A source of 0.2.0 takes one snapshot, to get its guards and counts.
If a table's rules are loosened here while the source is stopped, a keyless row that was refused may stay counted until the next snapshot. That errs towards failing.

**Tests.** `testing/program/cluster/postgres/refused.rs`.
