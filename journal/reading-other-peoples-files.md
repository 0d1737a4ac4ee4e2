# Files that other programs wrote were misread without an error

**Problem.** Files from Spark, DuckDB, Delta Lake and spreadsheets loaded with exit status 0 and wrong rows.

| input | stored | cause |
| --- | --- | --- |
| an `INT96` of 9999-12-31 | 1816-03-29 | Parquet's library reads nanoseconds, which wrap. |
| an `INTERVAL` of 1 year | zero | The library reads 8 of its 12 bytes. |
| `region=north/part-0.parquet` | a null region | Paths were not read. |
| a Delta table of the rows 2, 3 | 1, 2, 2, 3, 3 | `_delta_log` was passed over like `_SUCCESS`. |
| `KG` or `depotId` where extra columns are ignored | null | Names had to be exact. |
| `03.01.2027`, `1799401201` | 1 March, the year 179940 | Files were read as SQL's literals are. |
| Wednesday's file, equal to Monday's | Tuesday's value | A file was known only by its content. |

The constraint on every fix was that a file which an earlier release loaded must not load again. `load` keeps no state, and the engine knows only producers' names, their sequences and hashes of bodies.

## Reading more of a file without renaming it

A file is still named by the library's default reading of its first batch. Columns of the two lossy types are read a second time, in step with the first reader, and the corrected rows are sent. After a conflict the command offers the
body that 0.2.0 would have made. Reading the default form only after a conflict would save the second reader, but the value under a null depends on where reading began, so its bytes could differ.

Partition values travel as `?defaults=`, which serves CSV, NDJSON and Parquet alike and leaves bodies as they were. Our first plan left them out of the file's name. But partitions often hold equal files, which are numbered in order,
so a new `region=east` would have taken the number of `north`, and `south` would have been loaded twice. They are in the name, and a file whose own name is unused is looked for under the name without them.

Enabling gzip, LZ4 and Brotli looked like one line. But a file with one such column had been named by its other columns, and would now have got a new name. It is treated as a file that cannot be read whole.
For those, the command asks about every combination of columns that can have named the file. A table loses no column, so combinations wider than the table are left out: ten columns and a table of two make 55 questions, not 1,023.
Beyond 255 the file is refused without `--again`. A second name from the footer would not avoid that, since earlier releases recorded none.

## A new file with an older one's content

| option | why not |
| --- | --- |
| Put the path in the name. | A moved or mended file would load twice. |
| Compare the file's time with the stamp of the earlier load. | It needs two clocks to agree, and misses files that all existed before the first load. |
| Put the path in the hash of the last batch. | A copy could not be told from an edit, and a last batch that goes in parts could not be resumed. |
| Use up a sequence that is derived from the path and the time of modification. | Chosen. |

That needed `?op=mark`, since a batch of no rows uses no sequence. Marks are made at the end of the command, 16 at a time, so a folder costs two more round trips for every 16 files. A name without marks is from 0.2.0, and its file is believed.
A folder that is fetched anew looks like a folder of copies. No method can tell those apart, so the default refuses and `--skip-copies` accepts.

## Names and times

Exact names are matched first, and the table of folded names is built only when one is missing. Matching happens once for a header, or when a record's members differ from the last one's, so the work for each row is as before.

A date is tried in all three orders, and is read if they give one date. Refusing every date that is not in ISO's order is simpler, but would refuse `01/13/2027`, which was always right. ISO's order never reaches that code.

For SQL we compared 3,237 generated texts with PostgreSQL 15. It passes over any punctuation between fields but `+`, `-` and `.`, which is all that `09/Jun/2026:08:15:00` needed.
Doing only that made `6-9_26` a date with the zone `-9`, so a number that a separator follows must now begin a whole date, as it must there.

**Not done.** A row of only separators loads as a row of nulls, as in `COPY`, and a row of totals as data. Only commas separate fields. Dates before 1582 that Spark 2 wrote in the Julian calendar are not converted.

**Two ways to load a file twice** were found by reading these names for their assumptions. A file that was refused as a copy and then loaded with `--again` had used up no number, so a later load of its folder gave it
one and loaded it once more. It now has a mark that says so. And passing over a file used no sequence, so the engine forgot the file a week after its first load, even if its folder was loaded daily.
A file that is passed over now gets a mark for the day. After 64 such marks the receipts of its batches are gone, and only its time of modification shows an edit.

**Tests.** `testing/program/api/files.rs`. Files that 0.2.0 had loaded were also loaded again by this release, on the same data folder: `INT96`, intervals, partitions, mixed compression and an ambiguous date. Each was recognised.
