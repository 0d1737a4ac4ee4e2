# A load with `--again` that stopped gave advice that repeated its rows

**How it showed.** `deltaflow load --again` stopped at a bad row after its first batch, and said to mend the file "and run this again". The same command then loaded the first batch once more.
It matters more now that [some files](bug-found-474-parquet-batch-of-over-two-gibibytes.md) can be begun only with `--again`.

**Cause.** Each `--again` makes up a new label. The command printed that label when it began, but spoke only of an interruption.

**Fix.** If a file's load fails under a new label, the command also says to use `--again=LABEL` in place of `--again`.

**Test.** `a_load_that_stops_under_a_new_label_says_to_carry_on_under_that_label` in `testing/program/api/commands.rs`.

**Cost.** None.
