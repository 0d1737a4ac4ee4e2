# An archive ignored the constraints of its table

**How it showed.** An archive's table was given a primary key. The sink wrote a null into it, and `IS NULL` missed the row that `SELECT *` showed.

**Cause.** The sink checks no constraint, and has nowhere to put a row that breaks one. The same holds for a source's table of refused records.

**Fix.** A key, a `CHECK` and `NOT NULL` are refused on those tables while their connector exists, as a lateness already was. A source does not adopt
a table with a `CHECK` for its refused records.

**Test.** The alterations of `kept_archive` in `testing/engine/stories/final_windows.story`.

**Cost.** None.
