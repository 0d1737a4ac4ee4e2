# A role could take the name of a replacement's shadow view

**How it showed.** A role created views named `x (replacement N)`, and the administrator's `CREATE OR REPLACE` of `x` failed.

**Cause.** A role was refused such a name only if `N` was its own view's id.

**Fix.** A role is refused every name of that form.

**Test.** `a_roles_view_takes_no_name_that_an_administrator_relies_on` in `testing/program/api/intruders.rs`.

**Cost.** None.
