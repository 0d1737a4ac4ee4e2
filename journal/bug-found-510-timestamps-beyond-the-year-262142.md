# A timestamp that is moved past the year 262,142 stops there

**This bug is open.**

**How it showed.** A recursion added 100 years to the year 199,000, 700 times. PostgreSQL gave the year 269,000, and DeltaFlow gave the last day of 262,142, with no error. After 600 steps the two still agreed.

**Cause.** Adding a constant of up to 40,000 days to a date or a timestamp is [taken to be unable to fail](scalars.md), since input ends with the year 199,999. So its result is not checked.
A recursion, or hundreds of updates of one row, can use up the margin of 62,000 years. The calendar then gives its last day.

**What was tried.** Every such addition was made to check its result, by having `are_ordinary_days` in `crates/scalar/src/calendar.rs` accept nothing. The query then failed as out of range, and the stories still passed.
But the plans of a band join and of `TUMBLE` each gained an operator that tracks errors, and that of a `HOP` gained six. A view that had held the year 200,000 began to fail.
That changes the plans of the most common views, for the sake of a date that takes over 560 steps to reach, so it was undone. A check of only what a recursion yields and what a table stores would cost less, and has not been built.

**Test.** `testing/known_issues/found/found-510-timestamps-beyond-the-year-262142.py`.

**Cost.** None, since nothing was changed.
