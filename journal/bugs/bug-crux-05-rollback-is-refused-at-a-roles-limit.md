# ROLLBACK TO was refused at a role's memory limit

**Found by** a tester of the fixes (a model).

**How it showed.** Another session of the token had used up the limit. psycopg ignored the refusal, and the outer transaction was lost without an exception.

**Cause.** Every statement was charged to the role before it was parsed.

**Fix.** A script of up to 512 bytes that only acts on the session runs beyond that limit. It may not be kept under a name ([quill-04](bug-quill-04-prepared-set-passes-a-roles-limit.md)).

**Test.** `a_token_that_is_at_its_memory_limit_can_roll_back` in `testing/program/api/intruders.rs`, which fails without the fix. The original script says OK.
