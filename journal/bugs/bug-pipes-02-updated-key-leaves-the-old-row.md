# An update of a key that only this table has left the old row

**Who found it.** The tester of the connectors (a model).

**How it showed.** With the key `(hub, id)` here and `(id)` behind Debezium, a parcel that moved was in two hubs.

**Cause.** Debezium sends a delete only when its own key changes.

**Fix.** The source stops at an update whose `before` shows such a change.

**Left.** Without the shipped configuration an update has no `before`, and shows nothing. See `testing/known_issues/sources/pipes-02-debezium-hides-a-changed-key-or-column.py`. A change from null leaves no old row, since the source stops at a null in the key.

**Test.** `a_source_stops_if_an_update_changes_its_key_or_a_column_takes_anothers_name` in `testing/program/cluster/kafka/history.rs`. It [was seen to fail](../tests-seen-to-fail.md) without the fix.

**Since 0.5.0.** The source no longer guesses this from events. An exact source [has evidence of it](../debezium-by-evidence.md), and an inexact one does not look. The tests above have made way for those of `testing/program/cluster/kafka/debezium.rs` and `evidence.rs`.
