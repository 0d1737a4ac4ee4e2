# A leap of under ten minutes at a boot is believed at once (open)

**Found by** the tester of the fixes (a model).

**How it showed.** A leap of nine minutes expired rows early, with no wait and no copy.

**Cause.** Both begin at ten minutes.

**Fix.** None has been tried.

**Test.** None of its own.
