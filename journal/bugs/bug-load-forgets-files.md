# `load` repeated a file that it had not met for a week

**Cause.** A file is known by its producer, and the log forgot every producer after a week. A daily mark helped only folders that were loaded each week.

**Fix.** A load's producer turns dormant instead (`crates/log/src/ledger/loads.rs`). It is forgotten when loading the file again can repeat no row. The command leaves a mark
with its table's origin among the producer's sequences, so no stored format changes. A file without that mark, as from 0.2.0, is kept until a later run gives it one.
Dormant loads leave the producers' rooms for one of their own. When that is full only new files are refused.

| option | why not |
| --- | --- |
| Refuse an unknown file that is over a week old. | It refuses first loads of history, and misses a file that was fetched again. |
| Keep loads among the other producers for ever. | A file a minute would keep out every new scanner after five weeks. |
| Keep a list beside the files. | A bucket or a pipe has no place for it, and a restored backup would disagree with it. |

**Cost.** About 2 KiB a file, for as long as the table has its rows. A table of loaded files on disk would lift that limit, but needs a lookup at the sequencer.

**Tests.** The last two in `crates/log/src/tests/receipts.rs`, and `a_file_is_marked_with_its_table`.
