# A role could stop a source by taking the name of its staging table

**How it showed.** A role with a `VIEW LIMIT` created views named `r (snapshot N)` for the next few ids. The source's
next snapshot failed at every attempt.

**Cause.** The fix of [leads-20](bug-leads-20-shadow-names.md) reserved only the names of shadow views.

**Fix.** A role is refused the names of staging tables too.

**Test.** `a_roles_view_takes_no_name_that_an_administrator_relies_on` in `testing/program/api/intruders.rs`.

**Cost.** None.
