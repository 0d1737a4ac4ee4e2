# A load that fails undoes nothing

**Problem.** A table with a key takes the whole of a file that has grown. If `day-1.csv` ships a parcel and `day-2.csv` delivers it, and both have grown, the parcel is shipped again
until the second file has been sent. A malformed row there left it so. So did a `CHECK`, a kill, a lost connection, `--again`, and two rows of one key in two batches of one file.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| Check every row before any is sent. | It covers malformed rows, but not the engine's refusals or a kill. |
| Send only the new rows of a grown file. | A job that deletes a table's rows and loads a longer export would lose rows, as [verge-01](bugs/bug-verge-01-grown-file-undoes-one-that-has-left.md) found. |
| Commit the whole command at one stamp. | A load may be larger than any transaction. |
| Send only each key's last row, in every load. | Every first load would pay a further reading and memory for each key, and a refused last row would cost the rows before it. |
| Leave out a row if a later row of its key has been sent by an earlier command. | This was chosen. |

**The design.** Those later rows are called old. They are the former length of a grown file, and all of a file that was edited or is loaded with `--again`. The command reads them once more
before it sends anything, and keeps 128 bits of each key with its last place. No order of failures can then take a key back, since the row that would do so is never sent.
The note says how many rows are old, so a load that is resumed goes on alike. If an edited file has a malformed row, its key is not known, and nothing is sent.
A file with old rows is also held back if a later one is left out or cannot be read.

**Left.** A file that is new is a new write, whatever it holds.

**Tests.** `a_load_that_fails_at_a_later_file_takes_no_row_back` and `a_grown_file_that_stops_between_two_rows_of_a_key_does_not_take_it_back` in `testing/program/api/reloads.rs`.

## Files of releases before 0.4.0

Those releases made no notes, and the command re-enacted how each had cut and hashed a file. That fixed the size of parts and slices, kept a second reading of Parquet, and refused wide files (K64).
It is deleted. If a table has such loads, the command asks once, and `--assume loaded` gives their files a record without sending a row. Later notes remember that there was an answer.
