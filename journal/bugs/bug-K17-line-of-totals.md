# A line of totals is loaded as a row

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** Three hubs with 60 parcels summed to 120.

**Cause.** The line fits the columns.

**Fix.** None is possible. The hubs `Leeds,10`, `York,20` and `Hull,30` are themselves a file whose last line is the sum of the others, and a table of customers may have one called Total. The same bytes are a sound file for one user and a faulty one for another, so any rule refuses sound files. A `CHECK` keeps such a line out.

**Test.** `testing/known_issues/limits/entry-17-line-of-totals-is-loaded.py`, which is expected to fail.
