# A `CHECK` and a default go by an enum's old labels

**Who found it.** The tester who compared SQL with PostgreSQL (a model).

**How it showed.** Valid rows were refused and an invalid one was stored, even after a restart.

**Cause.** That of [review-05](bug-review-05-rules-keep-old-labels.md).

**Fix.** The same.

**Test.** `a_rule_follows_the_new_labels_of_an_enum` in `testing/engine/tests/writes/kept_meanings.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
