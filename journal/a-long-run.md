# Checking a run that holds billions of scans

**Problem.** The benchmark's check rebuilt the tables whole, at 32 bytes for each scan and more for each parcel. For 519 million scans it took six minutes and
25 GB, so for a whole day of 11.5 billion it would need over 500 GB. It also covered only 22 of the 600 views.

**Options.**

| option | memory | what it costs |
| --- | --- | --- |
| Go through the ledger once, and keep each parcel while it is live. | It grows with the live parcels, of which there may be hundreds of millions. | It runs on one thread, and backlogs for old parcels need a second mechanism. |
| Write the rows to files by parcel, and read each file back. | It is bounded. | It needs as much disk as the engine. |
| Generate the rows again for one range of parcels at a time. | It is bounded. | Each range goes through every batch that was sent while its parcels were live. |

Only the third was built. Every view either lists rows that concern one parcel, or follows from totals that add up over ranges of parcels.

**Keeping the repeated work small.** With 100 million live parcels, a batch is visited for about 200 ranges. So each scan now takes exactly one number from its
batch's random sequence. That number picks the parcel and seeds the other columns, and a scan of another range is skipped after one multiplication and
one comparison. As a guard against a range that misses a batch, the rows generated over all ranges must equal the rows that the receipts count.

**Comparing large views.** Several views list parcels, and so grow with the history. A view is therefore compared by its number of rows and the sum of
their hashes, which can be added up over ranges and over a subscription's changes alike. The hash is of the row's JSON text, so that the subscriber need not parse
values. The price is that the check must write a timestamp as the API does.

**Loading a history that is already expiring.** The load used to need a guess of how long it would take, and a guess that was too short left a hole in the history.
Now it goes on until it reaches the clock. Several lanes load each stretch together, manifests first and then scans. Without that wait, a lane that ran ahead would send scans
whose manifests another lane had yet to send, and `scans_without_manifest` would grow with the drift between lanes.

**Measurements.** A release build checked the ledger of a steady run with barcodes, in which 500 million scans were held after ten minutes of streaming. It was confined to 8 cores of a machine that others
kept full, so the CPU time is the figure to go by. No run of 11.5 billion has been checked yet.

| live parcels | CPU seconds | peak memory |
| --- | --- | --- |
| 2 million | 257 | 2.3 GB |
| 100 million | 680 | 1.4 GB |

**A wrong guess.** We took the pause between the load and the stream to be negligible. With two lanes it was 7 s, and a run that asked for 10 million scans held 9.66 million.
A steady history is now 10 s longer than was asked for.
