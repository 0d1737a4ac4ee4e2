# With one store down, a full disk was not known as one

**Found by** the tester of the operator's tools (a model).

**How it showed.** A purge without room stopped compaction, and a drop freed nothing.

**Cause.** A write reported a full disk only if every store that failed did.

**Fix.** It does so if any does.

**Test.** `a_full_store_is_reported_as_full_although_another_is_down`.
