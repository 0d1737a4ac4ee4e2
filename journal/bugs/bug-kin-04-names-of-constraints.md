# A constraint's generated name can differ from PostgreSQL's

**Found by** the tester of the fixes (a model).

**How it showed.** After a table was renamed and made again, `DROP CONSTRAINT` by PostgreSQL's name dropped another check, or left a key that then replaced rows.

**Cause.** Inferred: a generated name is unique only within its table.

**Fix.** None was tried yet. Name constraints yourself meanwhile.

**Test.** `testing/known_issues/found/kin-04-constraint-names-after-a-swap.py`, which is expected to fail.
