# Compacting a large table whose keys come in no order

**Problem.** An upsert may replace a row in any Parquet file of its table. Each file's span of keys spared nearly all files while parcels had serial numbers, but every
span covers every barcode. So each two million manifests made the compactor read the whole table. We found this by reading the code before a long run. A day has 960 million
manifests, so by arithmetic the compactor would read 16 million rows a second at the live rate, and 230 billion rows during the load.

**Options.** Only the last was built, so the figures are by arithmetic.

| option | what it costs |
| --- | --- |
| Partition the files by key, and defer each partition's changes until they are a quarter of it. | Memory is bounded, and random updates become cheap too. But the table is still read every ten minutes, and each snapshot writes a file for every partition. |
| Write each file's key hashes to a second blob. | Each pass still fetches 8 bytes for every row of the table. |
| Keep a Bloom filter of 10 bits a key. | Two million keys are applied together, so some key would pass every file's filter. |
| Keep 28 spare bits of each key's hash in memory, sorted and stored as differences (chosen). | The compacting sequencer needs 4 bytes for each row. Fewer than 1 file in 100 is read in vain. |

A filter is built only when a file has been read and nothing in it was hit, so most files of a table with ordered keys never get one. Filters are not stored, and no format changes.

**Still open.** A sequencer that takes over compaction reads the table once to build its filters, and segments accumulate meanwhile. Each pass still goes through every filter.
A table whose old rows really are updated at random was still rewritten whole every two million changes, until it was [divided into key ranges](compacting-in-key-ranges.md).
