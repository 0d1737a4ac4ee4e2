# A primary key forgot its name

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** `DROP CONSTRAINT IF EXISTS pk_legs` succeeded and did nothing, so later rows overwrote earlier ones.

**Cause.** A key was known only by a name that ends in `_pkey`.

**Fix.** The table stores the name. `DROP CONSTRAINT`, `DROP INDEX`, `ON CONFLICT ON CONSTRAINT`, errors and the catalog go by it. Dropping a key is still refused. A key from an earlier release has lost its name for good.

**Test.** `a_primary_key_has_the_name_that_it_was_given`, in `testing/engine/tests/writes/constraint_names.rs`.
