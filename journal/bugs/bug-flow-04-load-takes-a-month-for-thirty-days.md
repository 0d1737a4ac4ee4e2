# `load` took a month for 30 days

**Who found it.** A tester of the fixes (a model).

**How it showed.** Such an edit was passed over.

**Cause.** The fix of links-06 hashed intervals in their canonical form.

**Fix.** They are hashed as they are.

**Test.** There is none yet besides the reproduction.
