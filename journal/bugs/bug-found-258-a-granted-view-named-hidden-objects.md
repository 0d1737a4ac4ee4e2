# A granted view told a role the names of what it may not see

**How it showed.** A role with `SELECT` on one view learned the names of the tables and views beneath it, which a stolen dashboard is promised not to.
They were in the view's text in `SHOW VIEWS`, `pg_catalog` and `/v1/catalog`, in the error for a view that reads a suspended one, and in the error for replacing
a view of the role's own that the granted view reads.

**Cause.** The catalog that a role sees leaves out the other objects, but not the mentions of them.

**Fix.** `Catalog::visible_text` gives a view's text only if the role owns the view or can see all that it names. The two errors no longer name anything else.

**Test.** `a_granted_view_does_not_name_what_its_role_may_not_see` in `testing/program/api/roles.rs`.

**Cost.** Such a role gets null for the definition. An administrator finds in `/v1/status`, or in the error of `RESUME`, which suspended view another one reads.
