# A live query resumed in the answer that has a new column

**Found by** the tester of the clients (a model).

**How it showed.** It was sent retractions of rows that it never had, and kept deleted rows.

**Cause.** `SELECT *` was bound anew, and matched another subscriber's wider query.

**Fix.** The bound query is part of [positions](../a-position-names-its-answer.md), and a bare time is refused while the narrower query runs.

**Test.** `a_query_does_not_resume_in_the_answer_that_has_a_new_column` in `testing/program/api/positions.rs`.
