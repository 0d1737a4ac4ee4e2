# A column whose name had gone to another kept its old values

**Who found it.** The tester of the connectors (a model).

**How it showed.** Behind Debezium, after `RENAME price TO old_price` and `ADD price`, or after two columns had swapped their names, the source ran on with the old values.

**Cause.** The fix of pipes-09 looked at the order of the columns only if one was gone, and compared only the kept ones with each other.

**Fix.** In PostgreSQL a column moves only forward, by one place for each earlier column that is dropped. The source stops at a stored column in any other place. Other databases can reorder their columns, so they keep the older rule. An event from before any change of the columns' names or places is no longer compared, where that used to hold only for a change of their number.

**Cost.** The events are the same if a column that is not stored is dropped and added again before a stored one, or if Debezium is told to include one that it left out. The source then stops too.

**Test.** `a_source_stops_if_a_column_has_moved_or_keeps_less_of_its_texts` in `testing/program/cluster/kafka/history.rs`. It fails with the program as it was before the fix.
