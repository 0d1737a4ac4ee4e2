# A serializable transaction outlasted the absence of a table

**Found by** the tester of the core (a model).

**How it showed.** Two transactions that exclude each other both committed, if one had looked in `pg_tables`, or had read a table that a new one hid on the search path.

**Cause.** The guard of a transaction that defines nothing named only the definitions that existed. A constant query such as `to_regclass` did not count as a read at all.

**Fix.** The guard also lists the names that must stay free, or the catalog's version if the transaction has read the catalog.

**Test.** `a_serializable_transaction_does_not_outlast_the_absence_of_a_table` in `testing/engine/tests/writes/definition_races.rs`.
