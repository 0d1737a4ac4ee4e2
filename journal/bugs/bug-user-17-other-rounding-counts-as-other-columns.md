# Another rounding counts as other columns

**Who found it.** The tester who worked as a user (a model).

**How it showed.** Replacing `round(x, 1)` by `round(x, 2)` ended subscriptions, and was refused under an archive.

**Cause.** Three comparisons of types took in the scale that the binder infers. The third is that of an upgrade. The archive's also told two versions of one enum apart.

**Fix.** All three use `have_same_columns`, which compares what clients are told.

**Test.** `an_archived_view_may_round_in_another_way` in `testing/engine/tests/writes/kept_meanings.rs`, and the end of `changing_definitions.story`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
