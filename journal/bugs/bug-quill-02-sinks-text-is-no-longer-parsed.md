# A sink's text was no longer parsed by a source that stores it as `jsonb`

**Who found it.** The tester of the newest fixes (a model). It came with the fix of [feeds-02](bug-feeds-02-json-strings-are-parsed-again.md).

**How it showed.** A view had JSON in a `text` column, and a source of the format `debezium` took its sink's events into a `jsonb` column. After an upgrade, new rows had strings where the older ones had objects.

**Cause.** A sink writes a `text` and a string in `jsonb` as the same bytes, so a source can be right for only one of them.

**Decision.** The behaviour stays, and the changelog has the upgrade step: cast the column to `jsonb` in the view. Equal types at both ends have to give equal values, and there no cast could help.

**Rejected.** Parsing only the strings that hold an object or an array is a guess, and would change such strings in `jsonb`. A header that names a record's columns of JSON would serve both, but changes what sinks write, and was not tried.

**Test.** `a_string_in_json_stays_a_string_through_a_sink_and_a_source_of_change_events` in `testing/program/cluster/kafka/formats.rs` shows the behaviour that stays.
