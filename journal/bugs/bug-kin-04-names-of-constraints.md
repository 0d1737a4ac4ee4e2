# A constraint's generated name can differ from PostgreSQL's

**Found by** the tester of the fixes (a model).

**How it showed.** After a table was renamed and made again, `DROP CONSTRAINT` by PostgreSQL's name dropped another check, or left a key that then replaced rows.

**Cause.** A generated name was unique only within its table, and a key's followed its table's. Besides, long names were not cut, and the columns' checks were named before the table's.

**Fix.** Names are unique in their schema, cut to 63 bytes and given in the order of the text. A key keeps its name. Stored constraints keep theirs, so dropping a key by any generated name is refused.

**Test.** `a_constraint_without_a_name_gets_the_one_that_postgresql_gives_it` in `testing/engine/tests/writes/constraint_names.rs`, which fails without the fix.
