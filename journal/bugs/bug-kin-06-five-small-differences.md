# Five small outcomes differ from PostgreSQL's

**Found by** the tester of the fixes (a model).

**How it showed.** A cursor outlives `ROLLBACK TO`, an ended local setting is null, `USING` shows an integer for a numeric, `json_agg` breaks a line before a null, and `DROP TYPE` misses a view's cast.

**Cause.** Portals knew nothing of savepoints, and settings forgot a name with its value. The other three were not traced.

**Fix.** A rollback closes the cursors that came after its savepoint. A session remembers the first 256 names that it invents, and they are empty once they have no value.
`USING` ignores a scale that was only inferred, and `json_agg` begins no line for a null. `DROP TYPE` looks at the types that each view, default and constraint names, and `CASCADE` drops those. Two tests had required the drop to succeed.
One now expects the refusal, and the other makes the catalog that an earlier release would have left.

**Test.** The last two in `testing/engine/tests/writes/savepoints.rs`, and `using_shows_the_side_that_needs_no_conversion` and `json_agg_begins_no_line_for_a_null` in `values.rs`. Each fails without its fix.
`a_type_is_dropped_only_with_what_names_it` in `testing/engine/tests/writes/kept_meanings.rs` has `DROP TYPE`.
