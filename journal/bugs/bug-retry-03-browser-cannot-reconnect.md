# An `EventSource` with a self-signed token could not reconnect

**Found by** the tester of the fixes (a model), before any release had it.

**How it showed.** It got 410 once its role had two pages, and a browser then stops.

**Cause.** The new check of bare times cannot date a token without `iat`, and the events carried bare times.

**Fix.** The events of a live query carry positions unasked.

**Test.** `a_renewed_token_resumes_only_in_the_answer_of_the_former_one` in `testing/program/api/positions.rs`.
