# A Parquet file of very wide rows could not be loaded

**How it showed.** Under `--memory 512MiB`, `deltaflow load` of 1,000 Parquet rows of 40 kB got 413 and loaded nothing. That had worked before [found-352](bug-found-352-batches-ignored-the-budget.md) was fixed.
Rows of over 64 kB had never loaded.

**Cause.** The parts of [found-390](bug-found-390-parquet-batches-too-large.md) had 1,000 rows whatever their size, and each had the whole batch's dictionaries and buffers of strings.
A batch could not simply have more parts. After 64 the engine would forget the receipt of the first, and a later run would take the whole batch for loaded and lose the rest.

**Fix.** A part has at most 250 rows, and ends with the row that takes it past 3 MiB (`crates/client/src/load/parts.rs`). That depends on the file alone, so every run makes the same parts.
The first part that is applied still takes the batch's own sequence. The others have a producer of their own, so that receipt stays the latest until the batch is finished.
Batches end where they did, so a load that 0.1.0 began carries on. A batch whose first part is wholly refused, as too late or with `--skip-bad-rows`, no longer stops the load with 413.

**Test.** `very_wide_parquet_rows_are_loaded_however_their_strings_are_stored`, `a_load_in_parts_carries_on_after_the_receipts_of_its_earlier_parts_are_forgotten` and
`a_batch_whose_first_parts_are_refused_is_loaded_once` in `testing/program/api/commands.rs`. By hand, a load that 0.1.0 began was finished under 256 MiB and repeated under 2 GiB.
Two files were each interrupted ten times, by killing the loaders or the server, with one or two loaders at once and a budget that changed between runs. Every row was there once.

**Cost.** Parts are sent one at a time, so a batch that is too large takes 80 round trips or more, where it took 20. A file that has such a batch takes two producers.
The engine forgets each of the two a week after its own last batch, so a load that is repeated more than a week after it began can repeat some parts.

The command still read 20,000 rows at once, which was [found-474](bug-found-474-parquet-batch-of-over-two-gibibytes.md).

**Review.** Each row was there once after loads with killed loaders and a killed server, two loaders at once, two limited tokens, `--skip-bad-rows` with wholly refused parts,
equal files in a folder, and a cluster whose gateways and sequencers were killed. A keyed table kept each key's last row. Null, dictionary, list, UUID and JSON columns were divided correctly.
A huge row in the first batch stopped the load without the promised advice, which is [found-490](bug-found-490-huge-row-in-a-first-batch.md).
The counts in the test of found-390 changed from 25,000 and 15,100 to 25,250 and 14,850. That is right and as strict: its bad row, the 25,500th, is now the last of a part of 250, and the total is checked as before.
