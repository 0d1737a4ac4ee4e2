# Parquet's checksums were not checked

**Found by** the tester of the clients (a model).

**How it showed.** A flipped bit was stored as another number.

**Cause.** The library's feature `crc` was off.

**Fix.** It is on, and all the pages that are loaded are read before any is sent.

**Test.** `parquet_that_would_be_misread_is_refused` in `testing/program/drivers/values.py`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
