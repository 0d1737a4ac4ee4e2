# `load` took a month for 30 days

**Who found it.** A tester of the fixes (a model).

**How it showed.** Such an edit was passed over.

**Cause.** The fix of links-06 hashed intervals in their canonical form.

**Fix.** They are hashed as they are.

**Test.** `a_month_in_place_of_thirty_days_is_an_edit` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) without the fix.
