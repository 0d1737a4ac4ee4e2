# A load with `--again` that stopped gave advice that repeated its rows

**How it showed.** `deltaflow load --again` stopped at a bad row after its first batch, and said to mend the file "and run this again". The same command then loaded the first batch once more.
It matters more now that [some files](bug-found-474-parquet-batch-of-over-two-gibibytes.md) can be begun only with `--again`.

**Cause.** Each `--again` makes up a new label. The command printed that label when it began, but spoke only of an interruption.

**Fix.** If a file's load fails under a new label, the command also says to use `--again=LABEL` in place of `--again`.

**Test.** `a_load_that_stops_under_a_new_label_says_to_carry_on_under_that_label` in `testing/program/api/commands.rs`.

**Cost.** None.

**Review.** Loads with `--again` were stopped by a bad row in a first or a later batch, by a constraint, and by a gzip file that had been cut short. They read files, standard input and folders, one of which had two files that begin alike.
The advice was then followed, after mending or with `--skip-bad-rows`, and each row was there once. It was missing if a later file of a folder could not be opened, which is [found-710](bug-found-710-load-again-that-cannot-open-a-file.md).
