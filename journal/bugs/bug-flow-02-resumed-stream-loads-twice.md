# A stream that was sent again with `--null` repeated rows

**Who found it.** A tester of the fixes (a model).

**How it showed.** 20,000 rows were stored twice.

**Cause.** Only places had a hash of the bytes.

**Fix.** A stream's note has one too.

**Test.** There is none yet besides the reproduction.
