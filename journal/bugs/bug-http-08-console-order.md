# The console listed a view in another order

**How it showed.** A view that was ordered by an interval, an enum or a column that it does not select was listed wrongly.

**Cause.** The browser sorted the rows itself, most types as text, and large integers as floats.

**Fix.** The browser sorts only by integers, booleans and text, which it now compares exactly. Any other ordered view is read from the engine, as a large one is.

**Test.** "a view is listed in its order, and under its own headings after a swap" in `testing/console/staleness.test.js`.

**Cost.** Those views are read once a second instead of being followed. `GET /v1/catalog` has the new field `has_hidden_order`.
