# A `RANGE` frame had the wrong rows at the ends of its type

**How it showed.** In seed 400372 of the oracle, the frame `RANGE BETWEEN 1 FOLLOWING AND 3 FOLLOWING` of a row with the greatest `bigint` held that row itself. It must be empty.

**Cause.** A bound is the row's value plus the offset, and that sum saturates. That is right for a start that precedes the row, and for an end that follows it. The other two bounds stopped at the last value, and so included it.
Comparing the extreme values and offsets of ten types with PostgreSQL showed two more differences. An infinite offset from the opposite infinity gave a bound of NaN, and an offset from a `time` counted its days and months, which PostgreSQL ignores.

**Fix.** Those two bounds of a `bigint` are computed as `numeric`, and the other two cases follow PostgreSQL (`range_bound` in `crates/sql/src/bind/frame.rs`). All 2,312 frames of the comparison now agree.
A view that 0.1.0 created holds its old bounds, so the planner recognises those three forms in a stored relation and corrects them (`crates/plan/src/old_frames.rs`). It binds no text again, so the view reads nothing new, and all nodes agree.

**Test.** The last three queries of `testing/engine/stories/window_functions.story`, and `the_range_frames_of_the_first_release_are_corrected` in `testing/program/api/releases.rs`, which restores a backup of that release.

**Cost.** A frame over a `bigint` that lies wholly before or after its row keeps two `numeric` values for each row. A view that is corrected is planned without its recorded sharing and statistics, until it is replanned.
If its rows change, an upgrade with two pools stops it, as it does [any view whose answer changes](../../docs/operations/upgrading.md#limits). An offset such as `1 day -1 hour` from a `time` now makes an old view fail, as it does in PostgreSQL.

**Review.** A second reader compared about 12,000 random frames over twelve types with PostgreSQL, in both directions, with nulls and `EXCLUDE`. So were 376 views, under inserts and deletes.
No answer differed, and no query failed that had worked before. About 2% fail as out of range, as they did, since a bound passes the year 199,999.
Of 68 views with such frames that 0.1.0 had created, all opened with the answers that they had. 26 of those were wrong, and all were right once replaced.

The correction of old views came later. Release 0.1.0 created 186 random plain and materialized views with frames at the extremes, also in correlated subqueries, and 107 of them differed from PostgreSQL.
None did once this release had opened the folder, or after further inserts and deletes. Other fixes of the binder do not reach old views, which is [found-600](bug-found-600-views-of-the-first-release-keep-their-meaning.md).

A second reader then made 64 views with 0.1.0, and again with the build before the correction. They had sound frames over six types, with `EXCLUDE`, `FILTER` and joins, or recursions over dates.
All equalled PostgreSQL after the upgrade, after further writes and after a restart. So did 28 of them in a cluster of two shards that was upgraded, rolled back, upgraded again and finalized.
