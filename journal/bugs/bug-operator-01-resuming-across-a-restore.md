# A subscriber resumed across a restore

**Found by** the tester of the operator's tools (a model).

**How it showed.** It counted the batches after the backup twice, for good.

**Cause.** A position was a bare time, and the original went on declaring times that the restored log had too.

**Fix.** A restored log takes only its own [positions](../a-position-names-its-answer.md). A copy of a data folder refuses the times at which it stood still.

**Test.** `nobody_resumes_between_a_restored_engine_and_its_original` in `testing/program/api/positions.rs`.
