# A rule keeps an enum's old labels

**Who found it.** The reviewer of the code (a model).

**How it showed.** After `ADD VALUE`, a `CHECK` refused the new label or admitted a row that violates it, and a default stored the former first label.

**Cause.** `redefine_enum` bound views again, and no rule. It also missed views whose `TRY_CAST` or `pg_input_is_valid` of a constant had been folded.

**Fix.** Rules record their names, and the statement binds again each one whose meaning the label changes. Those views are replaced too. See [the design](../a-definition-keeps-its-meaning.md).

**Test.** `a_rule_follows_the_new_labels_of_an_enum` and `a_constant_of_an_enum_follows_its_labels_and_outlives_its_name` in `testing/engine/tests/writes/kept_meanings.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
