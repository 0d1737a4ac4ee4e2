# A page kept one customer's rows under another's token

**Found by** the tester of the clients (a model).

**How it showed.** A renewed token had other values, and the page resumed.

**Cause.** Nothing said which values the time belonged to.

**Fix.** The values are part of [positions](../a-position-names-its-answer.md). A bare time is refused with a newer token, if the role had another answer then.

**Test.** `a_renewed_token_resumes_only_in_the_answer_of_the_former_one` in `testing/program/api/positions.rs`.
