# A stream that was sent again with `--null` repeated rows

**Who found it.** A tester of the fixes (a model).

**How it showed.** 20,000 rows were stored twice.

**Cause.** Only places had a hash of the bytes.

**Fix.** A stream's note has one too.

**Test.** `a_stream_is_known_although_every_row_of_it_is_read_differently` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) without the fix.
