# A keyed sink stops after a new column

**Who found it.** The tester who followed the others' leads (a model).

**How it showed.** A Kafka sink of final windows failed from the next start on, and an archived view could not be replaced by its own text.

**Cause.** That of [review-07](bug-review-07-new-column-dooms-a-final-view.md).

**Fix.** The same.

**Test.** `windows_over_a_plain_view_outlast_a_new_column` in `testing/engine/tests/writes/kept_meanings.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
