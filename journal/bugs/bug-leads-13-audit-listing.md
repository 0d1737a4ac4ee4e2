# Long records pushed others out of `SHOW AUDIT LOG`

**How it showed.** After a role had made 10 MiB of definitions, `LIMIT 10000` listed about a thousand, without an earlier `GRANT`
and with no notice.

**Cause.** At most 8 MiB of a file's end was read, and at most 16 KiB for each record that was asked for.

**Fix.** More of the file is read until there are enough records, or no more.

**Test.** `long_records_push_no_earlier_ones_out_of_a_listing` in `crates/gateway/src/operations/audit_files.rs`.

**Cost.** A listing of 10,000 long records may hold all 64 MiB of their files.

**Review.** A role made 500 definitions of 8,000 control characters, which grow sixfold in the file, and 300 statements that were refused. `LIMIT 10000` listed the earlier `GRANT` and the role's first view, also after a restart.
