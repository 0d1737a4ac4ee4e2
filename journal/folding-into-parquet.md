# The log must stop growing

**Problem.** At 400,000 scans a second the log gains 80 segments and 40 ticks a second, for ever. The disk must level off
once rows expire, a held scan may cost 16 bytes, other tools must be able to read the tables, and no kill may lose a row.

**Choice: a fold is published by a tick.** The leading sequencer writes new files and a manifest, and they count once a tick
names it. That reuses the one compare-and-swap as the fence between folders, and makes deletion a matter of comparing a
number in a blob's name with the manifest. Orphans need no rule of their own: they go with the folded segments.

Each blob's checksum is in its name. A trailer would have been simpler, but a Parquet file must end with its own footer.

**Encoding.** 8 million rows shaped like scans, from `cargo bench -p deltaflow-log`; CPU time of the encoding thread, on
a busy machine, one run each.

| option | bytes a row | ns a row |
| --- | --- | --- |
| the library's dictionaries, and zstd | 11.5 | 310 |
| **integers as bit-packed differences, uncompressed** | 9.3 | 190 |
| the same, sorted by event time first | 7.2 | 510 |

Sorting would save a fifth of the disk for 0.13 of a core at full load. We are well within 16 bytes and short of cores, so
rows are only grouped by a period of event time, which is all that expiry needs. Marrow's own scans come to 8.9 bytes.
Files are now [sorted where that pays](packing-table-files.md).

**Upserts.** Files of tombstones and new versions would be cheapest to write, but then no other tool could read a table
without knowing our rules. So the file that a change hits is rewritten, and a span of keys on each file spares the rest.
Marrow changes only recent manifests, and DuckDB found no parcel twice among 686,722. Where changes are few and scattered
they are set aside, until they would cost at most four rewritten rows each or are ten minutes old.

**Result.** `deltaflow bench --rate 50000 --views 300 --seconds 330 --lateness 60 --retention 75`, MiB on disk:

| seconds | 50 | 110 | 171 | 231 | 306 |
| --- | --- | --- | --- | --- | --- |
| segments | 39 | 56 | 56 | 57 | 51 |
| tables | 26 | 62 | 80 | 81 | 81 |
| ticks and snapshots | 4 | 5 | 5 | 5 | 4 |

The tables hold about 90 s more than their retention, since earlier folds are kept as bases. On a quiet 8-core VM a base is
read at 19 million rows a second.

**Wrong guesses.** We kept an eighth of a small disk in reserve, and thought that enough for a fold. Filling a real one of
48 MiB wedged the server for good, though it lost nothing: 26 MiB of segments needed 26 more to fold, the failed fold left
16 behind, and dropping the table didn't help, since every try began from before the drop. Now the reserve grows with what
is unfolded, checkpoints stay out of it, a failed fold deletes its files, and a fold that starts late leaves out whatever
has been dropped or has expired by the head.

A span was at first of a key's first eight bytes, which are the same for all of `shipment-eu-000000001` and its like. Every
file of such a table was then hit by every change. It is now of the first 32 bytes of all the key's columns.

**At millions of rows a second** one thread was not enough: it read, encoded and waited for the stores in turn, and stopped gaining at
2,000,000.

| option | what it costs | |
| --- | --- | --- |
| each squad folds its own share | No limit to it, but a manifest would have many authors, who must agree and may each fail. Files by leaf, too. | not built |
| each table is written out by a task while the next rows are read, several files at once (chosen) | Memory on one machine: 2 GB at 4,000,000 a second. | |

How many files, and how many rows are gathered first, follow the number of squads, up to eight. A lone cell's folding stays on one core,
where a burst on several would show in its p99. At 4,000,000 scans a second for 190 s, folds were published at most 2.6 s behind the head,
on 1.6 cores, and the disk levelled off. The lead changed hands once meanwhile, and the new leader caught up.

**Still open.** A large table whose keys are updated at random is rewritten whole every two million changes. Partition
its files by key if that comes to matter.
