# A load with `--again` that could not open a later file did not say how to carry on

**How it showed.** `deltaflow load --again` loaded the first file of a folder, and stopped at a Parquet file that had been cut short. The file was mended and the same command was run again, which loaded the first file twice.
A file whose format was unknown had the same effect. The command had printed its label when it began, but spoke only of an interruption.

**Cause.** The advice of [found-661](bug-found-661-load-again-advised-to-begin-once-more.md) was given only for a file that had been opened.

**Fix.** It is also given if a file cannot be opened (`run` in `crates/client/src/load/mod.rs`). With the label that it names, both cases now load each row once.

**Test.** `a_load_under_a_new_label_that_cannot_open_a_later_file_says_to_carry_on_under_that_label` in `testing/program/api/commands.rs` fails without the fix.

**Cost.** None.

**Review.** A folder was loaded with a bad row, an unknown column, a cut gzip file, a cut or empty Parquet file, or a file of an unknown format.
A plain `--again` gave the advice once, and an explicit label gave none. After the file was mended or removed, carrying on loaded each row once.
