# A column that was replaced with another kept its old values

**Who found it.** The tester of the connectors (a model).

**How it showed.** Upstream, `price_new` was added and filled, and then took the name of `price`. Old rows kept their old prices behind Debezium.

**Cause.** The source ignored the loss of a column that it does not store, and the order of the columns.

**Fix.** It stops if a column is gone and a stored one has moved back in the schema.

**Left.** If no column lies between the two, the events are the same as if `price_new` had been dropped. That is a case of follow-22. See `testing/known_issues/sources/pipes-02-debezium-hides-a-changed-key-or-column.py`.

**Test.** `a_source_stops_if_an_update_changes_its_key_or_a_column_takes_anothers_name` in `testing/program/cluster/kafka/history.rs`. It [was seen to fail](../tests-seen-to-fail.md) without the fix.

**Since 0.5.0.** The source no longer guesses this from events. An exact source [has evidence of it](../debezium-by-evidence.md), and an inexact one does not look. The tests above have made way for those of `testing/program/cluster/kafka/debezium.rs` and `evidence.rs`.
