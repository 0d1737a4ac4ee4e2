# A retention with a fraction of a year ended early

**Found by** the tester of the fixes' siblings (a model).

**How it showed.** `'0.2 years'` lasted 62 days, and `'0.04 years'` was zero and erased the table.

**Cause.** An interval rounds years to whole months, as PostgreSQL's does.

**Fix.** A fraction that would be rounded counts as that part of 366 days. A stored retention does not show that it was rounded, so the changelog says to set it again.

**Test.** `a_fraction_of_a_year_is_never_rounded_down`.
