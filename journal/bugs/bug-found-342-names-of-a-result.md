# The names of a result's columns were charged to nobody

**How it showed.** A role with no grants selected a name of 24 kB a thousand times with `*`. Under `--memory 512MiB`, preparing that 45 times took 1,166 MiB, and leaving 40 answers unread
took 1,947 MiB. [access-05](bug-access-05-catalog-size.md) had limited only the names of live queries.

**Cause.** A statement is charged by its text, and `*` makes its description far longer than that.

**Fix.** The names that `*` copies into one select list may take 256 KiB. A prepared statement, a named portal and a cursor are charged for their columns.

**Test.** `the_names_of_a_results_columns_are_limited_and_count_against_a_roles_memory` in `testing/program/api/intruders.rs`.

**Cost.** `SELECT *` is refused for a table whose columns' names are longer than that in all. No table of PostgreSQL's has such names.

**Review.** A thousand copies of `x.*`, and `*` over fifty copies of one subquery, were both refused before they took any memory to speak of.
