# A table that left its publication while it lacked a row could never be read again

**Found by** the tester of the fixes (a model).

**How it showed.** It was dropped upstream, and the only copy of its other rows failed every read.

**Cause.** The first fix of K15 kept its guard, and the source then forgot the table, so nothing could lift that.

**Fix.** The source keeps the table and stops, until it is published again or `on_refused = 'set_aside'` is set.

**Test.** `testing/program/cluster/postgres/refused.rs`.
