# A live query resumed in a table that hid its own

**Found by** the tester who followed up leads (a model).

**How it showed.** It added the changes of `dev.parcels` to the rows of `public.parcels`.

**Cause.** The text was bound anew, and only the result's history was checked.

**Fix.** The bound query is part of [positions](../a-position-names-its-answer.md), and a bare time is refused while the text may have meant either.

**Test.** `a_query_does_not_resume_in_another_table_of_the_search_path` in `testing/program/api/positions.rs`.
