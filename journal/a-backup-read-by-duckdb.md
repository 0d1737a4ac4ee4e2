# A backup that DuckDB reads is exact

**Problem.** A backup's script named the backup's time, and read only the Parquet files of rows. Ten updates and ten deletes in a million rows were deferred, so DuckDB had
none of them, while a restore had all. The script also left out rows that Parquet cannot hold, with a warning that scrolled by, and in a data folder it showed rows whose purge was unfinished.

**Options.** Only the last was built, and the others have no figures.

| option | why not |
| --- | --- |
| A backup has compaction apply every deferred change first. | One update would rewrite a large table's files, and each backup would copy them again. A loop of backups would undo what [deferring](compacting-in-key-ranges.md) gains. |
| The command rewrites those files in the backup's place. | It spares the engine, but backups are still no longer incremental. |
| Compaction writes its changes as Parquet. | That changes a format and slows the main job's path, for the sake of a reader who comes seldom. |
| The command lists the positions of the replaced rows. | It must decode every file that a change may hit. |
| The command exports the net changes as Parquet, and the script applies them. | This was chosen. Its cost follows the changes. |

**The design.** The changes of each key range are netted by the code that compaction uses, into rows to remove and rows to add. A view removes them by an anti join on the key, or by `EXCEPT ALL`
without one. Ranges share a step, since they have no row in common, so a query is two or three steps deep however many files there are. The engine's own script has no such files. There, and wherever
else a view could not be exact, the view is one that raises an error, which leaves the other tables readable. A restore writes its own script, so a backup no longer copies the engine's.

**Left.** Backups of earlier releases keep the scripts that they have. Restore one, and back it up again.

**Test.** `duckdb_reads_exactly_a_backups_rows_and_refuses_a_table_whose_files_lack_some` in `testing/program/api/backups.rs`.

## Files that cannot be read

A backup to a bucket took a listed name for a sound copy, so it succeeded on top of objects that a lifecycle rule had archived. Its restore then asked for one of them 4,816 times in a minute, and logged nothing.

Each backup now reads every file that it shares, as one to a folder already did. Asking for one byte of each would be cheaper, but would pass a damaged file. A file that fails is copied again and read back.

We did not sort the bucket's answers into final and passing ones. A running cluster must outlast a 403 or an expired token, the library gives a 400 no type of its own, and a folder has its own errors.
So every call to a place of backups is tried for 30 s, and then the last answer ends the command. Any call of the log that has failed for 10 s is logged.
