# Four small promises of the HTTP API were broken

**How it showed.** A read with an early `as_of` was answered before its `not_before`. A line of a subscription had one
row with -1 and with 1. The same bytes with another `?null=` counted as a duplicate. A `bytea` of 600 kB was too large
in CSV.

**Cause.** `as_of` was not compared with `not_before`. JSON writes SQL's null and the `jsonb` null alike. A batch's
digest left out its options. A value was measured by its text.

**Fix.** Such a read gets 400. A subscription over HTTP adds up the rows that differ only in their kind of null. The
digest covers `null`, `extra_columns` and the content type. The text of a `bytea` may be four times as long as a row,
and the value is measured as it is stored.

**Test.** `a_read_that_must_include_a_batch_is_not_answered_as_of_an_earlier_time` and
`the_same_bytes_with_other_options_or_for_another_table_are_other_content`, in `testing/program/api/ingest.rs`;
`rows_that_differ_only_in_their_kind_of_null_are_one_row_in_json`, in `testing/program/api/views.rs`; and
`a_bytea_is_measured_as_it_is_stored`, in `crates/codec/src/decode/tests.rs`.

**Cost.** The changes of a view that has JSON columns are read once more, and are sorted again if they hold a JSON null.
