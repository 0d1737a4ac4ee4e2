# A subscription ended because an enum had gained a label

**How it showed.** After `ALTER TYPE ... ADD VALUE`, a `REPLAN` or a `TRUNCATE` ended subscriptions, saying that the view had other columns.

**Cause.** The columns of a view and of its successor were compared by types that include an enum's labels. Live queries did the same.

**Fix.** `have_same_columns` compares enums, and arrays of them, by their ids. It serves both kinds of subscription.

**Test.** `a_subscription_carries_on_across_a_new_plan_after_its_enum_has_gained_a_label` in `testing/program/api/views.rs`.

**Cost.** None.
