# A dbt seed deleted the rows of an input table

**Found by** the tester who followed up the leads (a model).

**How it showed.** A seed with an input table's name emptied it, or dropped it with its views.

**Cause.** Nothing said which tables were seeds.

**Fix.** A seed marks its table with the constraint `dbt_seed`, and fails at a table without it. Marking input tables instead would have spared no table that was made by hand or by a source. Tables of earlier seeds must be marked once, and the error gives the statement.

**Test.** `testing/program/tools/rows_in_dbt.py`. It fails with the check of the mark taken out.
