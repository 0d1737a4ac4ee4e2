# A sound row was refused when it returned to a row filter

**Who found it.** The tester of the connectors (a model).

**How it showed.** Its table stayed unreadable.

**Cause.** A key for which a snapshot had been taken was remembered as unfit, even if that snapshot loaded the row.

**Fix.** The snapshot forgets the key of a row that fits.

**Test.** `a_row_with_a_large_value_may_return_to_a_filter_again_and_again` in `testing/program/cluster/postgres/changes.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
