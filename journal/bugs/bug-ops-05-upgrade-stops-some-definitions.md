# An upgrade stopped some definitions, and the changelog had no step

**Who found it.** The tester of the operator's tools (a model).

**How it showed.** Views with `|/` of a numeric or `OVERLAPS` of integers were suspended, and dbt found an `earliness` of a year changed.

**Cause.** Release 0.4.0 types those expressions more strictly, and counts a year as 366 days.

**Fix.** The changelog has the steps. Each case fails with a message and stores nothing wrong, and the old forms would be code that is kept only for old programs.

**Test.** None, since the product is unchanged.
