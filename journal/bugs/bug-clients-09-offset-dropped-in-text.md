# One instant was stored as two times

**Who found it.** The tester of the clients (a model).

**How it showed.** 14:00 at +01:00 in a `timestamp` column was 14:00 from text and 13:00 from Arrow.

**Cause.** Text was read as an SQL literal is, which ignores the zone.

**Fix.** Files, batches and records store it in UTC, which is how the API prints it.

**Test.** `a_time_is_read_only_if_it_has_one_meaning`, in `testing/program/api/files.rs`. It was seen to fail with this fix taken out.
