# A `RANGE` frame had the wrong rows at the ends of its type

**How it showed.** In seed 400372 of the oracle, the frame `RANGE BETWEEN 1 FOLLOWING AND 3 FOLLOWING` of a row with the greatest `bigint` held that row itself. It must be empty.

**Cause.** A bound is the row's value plus the offset, and that sum saturates. That is right for a start that precedes the row, and for an end that follows it. The other two bounds stopped at the last value, and so included it.
Comparing the extreme values and offsets of ten types with PostgreSQL showed two more differences. An infinite offset from the opposite infinity gave a bound of NaN, and an offset from a `time` counted its days and months, which PostgreSQL ignores.

**Fix.** Those two bounds of a `bigint` are computed as `numeric`, and the other two cases follow PostgreSQL (`range_bound` in `crates/sql/src/bind/frame.rs`). All 2,312 frames of the comparison now agree.

**Test.** The last three queries of `testing/engine/stories/window_functions.story`.

**Cost.** A frame over a `bigint` that lies wholly before or after its row keeps two `numeric` values for each row. A view that exists keeps its old bounds until it is replaced.

**Review.** A second reader compared about 12,000 random frames over twelve types with PostgreSQL, in both directions, with nulls and `EXCLUDE`. So were 376 views, under inserts and deletes.
No answer differed, and no query failed that had worked before. About 2% fail as out of range, as they did, since a bound passes the year 199,999.
Of 68 views with such frames that 0.1.0 had created, all opened with the answers that they had. 26 of those were wrong, and all were right once replaced.
