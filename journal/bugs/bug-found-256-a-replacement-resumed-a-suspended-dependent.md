# Replacing a view resumed a dependent that an administrator had suspended

**How it showed.** After `REPLAN` or `CREATE OR REPLACE` of a view, a suspended view that read it was running again. `PURGE` and `TRUNCATE` left it suspended.

**Cause.** The dependents are created anew under new ids, and a suspension is recorded by id.

**Fix.** The statement ends with an `Edit::Suspend` for each such dependent, and so does the change that creates its shadow views. A view that the engine
has suspended is still tried again, since the new definition beneath it may have removed the cause.

**Test.** `replacing_a_view_does_not_resume_a_dependent_that_an_administrator_suspended` in `testing/program/api/suspension.rs`.

**Cost.** None.
