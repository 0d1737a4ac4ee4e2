# A new enum label broke views

**How it showed.** After `ADD VALUE`, views with `array_agg` of the enum failed, and those with `enum_range` or `enum_last` silently lacked
the label.

**Cause.** A view keeps its bound query, and these constructs have the labels of that time in it.

**Fix.** `ADD VALUE` binds such views again and replaces them and their dependents, in the same change of the catalog
(`crates/sql/src/define/replace.rs`). That includes the materialized views with a cast, which the manual used to except. A subscription
carries on, as it does across any replacement that keeps the columns.

**Test.** `testing/engine/stories/enum_labels.story`.

**Cost.** The replaced views are computed again.
