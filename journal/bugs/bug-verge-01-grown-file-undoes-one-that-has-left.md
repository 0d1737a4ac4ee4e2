# A file that had grown undid a later one that had left its folder

**Who found it.** The tester of the fixes (a model).

**How it showed.** A parcel that was `delivered` was `shipped` again, after `day-2.csv` had been archived and `day-1.csv` had gained a row. So it was when the grown file had been renamed, or its folder moved. And `load` asked needlessly when both files had grown.

**Cause.** The fix of [pipes-04](bug-pipes-04-grown-file-undoes-later-files.md) looked for later files only among those of the command, and not among the table's records.

**Fix.** In a folder, a grown file is sent from its start only if each known file that follows it is sent anew too, and no file that was loaded after it has gone or been replaced. Otherwise `load` asks.

**A wrong guess.** The first version asked whenever any record was later, even for a file that was named by itself. Another tester (a model) showed that this refused nightly jobs which load one export after another (crux-04), and that it overlooked a later file whose path held other rows by now (crux-03). Both are mended.

**Rejected.** A grown file could always go on where it stopped. But a job that empties its table with `DELETE` and loads a longer export would then get only the last rows, in silence. It worked in release 0.3.0, and its files are the same as those of a log that has grown.

**Not changed.** The reproduction's case `early` adds a new file whose name sorts first, and its rows replace the older ones. A new file is a new write: Spark's random names and a folder for each region put newer rows before older ones every day, and release 0.3.0 promises to load such files. The files do not show which is meant. The guide now says that new files load last.

**Left.** A file that is named by itself is loaded whole, as documented. A command that failed between two grown files took rows back, which [has been fixed since](../a-failed-load-undoes-nothing.md). A file that was edited, and not just extended, counts as a new export and is loaded whole, unless a later file of the same command is passed over. A file that has gone on under `--skip-copies` has the latest record, so if it grows again after the later files have left, it needs that option again and `load` does not ask.

**Tests.** `a_file_that_has_grown_does_not_undo_a_later_one_wherever_either_is_now` and `files_that_have_all_grown_are_loaded_in_their_order_without_a_question` in `testing/program/api/reloads.rs`. Both fail with the program as it was before the fix. `a_grown_file_that_is_loaded_by_itself_is_taken_whole_after_another` guards against the wrong guess.
