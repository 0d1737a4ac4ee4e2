# A new export did not fill a new column

**Found by** the tester of the fixes (a model).

**How it showed.** After `ADD COLUMN`, an export with that column and one more row filled the column only in that row.

**Cause.** A file's digest covers the columns that the table had at its first load, so the export passed for the same file, grown.

**Fix.** That of [inflow-02](bug-inflow-02-grown-export-loads-its-tail.md). A table without a key still takes only the new rows, since it would repeat the others.

**Test.** That of inflow-02.
