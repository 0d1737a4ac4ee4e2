# `ASOF JOIN` refused a date beside a timestamp

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** It said that the condition compared no column of the right side.

**Cause.** The comparison had cast the column.

**Fix.** The join looks through an implicit cast, which keeps the order.

**Test.** `an_as_of_join_takes_times_of_different_types`, in `testing/engine/tests/writes/queries.rs`.
