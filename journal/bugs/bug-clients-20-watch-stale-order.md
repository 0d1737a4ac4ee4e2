# `watch` kept a stale order

**Found by** the tester of the clients (a model).

**How it showed.** The view sorted by a column that it did not select.

**Cause.** The view was read again only after a line of changes.

**Fix.** It is read again whenever it is complete to a later time, which costs a read each second or so while it is idle.

**Test.** `numbers_in_documents_keep_their_kind_and_their_digits` in `testing/program/drivers/values.py`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
