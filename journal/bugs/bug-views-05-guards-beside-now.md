# Guards did not protect what was compared with now()

**How it showed.** `kind <> 'due' OR body::timestamptz > now()` failed in a view for a row that was not due.

**Cause.** The times at which a row enters and leaves were computed for every row, outside the `CASE`, `OR` or `WHERE` that guarded them.

**Fix.** A time that fails to be computed counts as absent, and the original condition is evaluated afterwards, where its guards apply and
where its error leaves with the row (`crates/plan/src/lower/time.rs`).

**Test.** "OR, CASE and WHERE guard what is compared with now()" in `testing/engine/stories/guarded_errors.story`.

**Cost.** A bound that can fail is computed up to three times for each row, and its operands are stored. The physical plan has a new
function, `OrNull`. While an upgrade is not finalized, a one-off query that needs it is refused.
