# A read stated a time before its `not_before`

**Found by** the tester of the fixes (a model).

**How it showed.** `as_of=T&not_before=T` was answered at the tick before `T`.

**Cause.** The fix of known-04 moved `as_of` back to a tick after the two options had been compared.

**Fix.** They are compared again, and such a read is refused.

**Test.** None in CI. The tester's script failed before the fix and passes with it.
