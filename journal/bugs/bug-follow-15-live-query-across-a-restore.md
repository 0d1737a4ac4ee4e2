# A live query and `SUBSCRIBE` resumed across a restore

**Found by** the tester who followed up leads (a model).

**How it showed.** Both held a parcel twice.

**Cause.** A position was a bare time.

**Fix.** Both protocols and the libraries have [positions](../a-position-names-its-answer.md).

**Test.** `nobody_resumes_between_a_restored_engine_and_its_original` in `testing/program/api/positions.rs`.
