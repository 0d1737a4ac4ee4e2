# A role read what an administrator put under a name that the role had taken first

**How it showed.** A role with a `VIEW LIMIT` created `payroll`. An administrator's `CREATE OR REPLACE` of that name
succeeded, and the role then read the rows of a table on which it had no grant.

**Cause.** A replacement keeps a view's grants, which here were those that the role had given itself.

**Fix.** A role's view can be replaced only by a query that reads what the role may read, whoever sends the statement.
The error names the owner, and says to drop the view or to grant the right.

**Test.** `a_role_that_takes_a_name_first_does_not_get_what_an_administrator_puts_under_it` in
`testing/program/api/intruders.rs`.

**Cost.** None.
