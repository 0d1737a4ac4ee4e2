# Parquet rows that have 2 GiB in one column could not be loaded

This is K64. It was fixed in two steps, and the first is described here.

**How it showed.** `deltaflow load` of 2,300 Parquet rows of 1 MB stopped with "index overflow decoding byte array", and loaded nothing. It happened if a `string` or `binary` column averaged over 107 kB in 20,000 rows.

**Cause.** The command read a batch of 20,000 rows whole before it [divided it](bug-found-394-very-wide-parquet-rows.md), and Arrow's offsets for those types have 32 bits.

**Fix.** Every batch is still read whole first, so a file that loaded before keeps its name and its sequences. A batch that overflows is read again, 64 rows at a time (`crates/client/src/load/oversized.rs`).
It keeps its 20,000 rows and its sequence, and each slice is sent in parts. So a load that had stopped at a later batch carries on.
If it is the first batch, the file is named by a hash of those slices.

A first version joined the slices, so that parts would end where they do in a batch that is read whole. Its test showed that they need not: under a null, Parquet's reader leaves a value that depends on where reading began, and for string views that changes a part's size.
So the parts of such a batch carry a mark. If an edit changes whether a half-loaded batch overflows, its first part conflicts, and the load stops there and does not carry on from the wrong row.

The new name could repeat rows. With `--ignore-extra-columns`, the same file may have been loaded before its table had the large column, and it was then named by the columns that the table did have.
So a file whose first batch overflows is begun only under a label that `--again` has just made up. It is carried on with `--again=LABEL` if the engine knows the file under that label, and is otherwise refused, as it was before the fix.

**The second step.** Such a file needed `--again` until files were [known by their values](../knowing-a-file.md). A wide one still does while a load of an earlier release has not been matched with its file.
A second version began the file without a label, after it had asked the engine about every other name that the file could have, as is done for [found-660](bug-found-660-file-with-an-unreadable-column.md).
That missed a load that starts at the same moment from before an `ALTER TABLE`, and the numbered names of a folder's files that begin alike. It was withdrawn, since repeated rows are worse than a refusal.

**Left.** A wide file with an ignored column in Brotli is refused likewise. A build without the limit of 255 combinations loaded one row of 9 columns in 0.05 s and of 16 in 1.4 s, and at 20 met the limit on bytes.
The work doubles with each column, so that only moves the refusal. The refusal went with [the recognition of those releases' files](../a-failed-load-undoes-nothing.md#files-of-releases-before-040).

**Tests.** `parquet_files_with_two_gibibytes_in_a_column_are_loaded_once` in `testing/program/api/commands.rs`.
It runs one load at a time. It took at most 2.3 GiB with its server, and 94 seconds of processor time, which was four minutes on an overloaded machine.
By hand, 0.1.0 began a file whose second batch overflowed. The load was then killed four times, with one or two loaders at once, and the server once. Every row was there once.
Files that were loaded before the fix were recognised after it, and the other way round.

**Cost.** The command still holds up to 2 GiB of each column before it finds that a batch overflows. It reads such a batch twice, and a first batch up to four times, and sends it in 313 or more round trips.

**Review.** Each row was there once when a later batch overflowed in a `string`, `binary`, dictionary or list column, or was the file's last, and with row groups that end within a batch.
String views do not overflow, and such a file was recognised as before. The engine refuses `BinaryView` and struct columns, as it did before.
A half-loaded batch was edited in its loaded rows and in its later rows, and so that it began or ceased to overflow. The load carried on or stopped at a conflict, and repeated no row.
A file whose first batch overflows was refused without a label, with an unused label, in a folder, and after it had been loaded without that column. With `--again` it was killed, and two loaders at once finished it under its label, with each row there once.
A file is still refused, even with `--again`, if its first batch overflows and it also has an ignored column that cannot be read in slices. That follows from the code, and was not run.
