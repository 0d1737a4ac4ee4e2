# A role's view could take the place of a table on an administrator's search path

**How it showed.** A role with a `VIEW LIMIT` and no grants created `dev.payees`. An administrator's script with the path `dev,
public` then copied its forged row to `payments`.

**Cause.** A role may create a view in any schema, and a name meant the first match along the path.

**Fix.** A name without a schema means a view that a role owns only if nothing else on the path has that name.

**Test.** `a_roles_view_takes_no_name_that_an_administrator_relies_on` in `testing/program/api/intruders.rs`.

**Cost.** Where both exist, an administrator must name the role's view with its schema.
