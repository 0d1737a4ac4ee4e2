# A live query took the strings in a list of JSON for other values

**Who found it.** The tester of the connectors (a model).

**How it showed.** `v = ANY($1)` with `["17"]` followed the row with the number 17.

**Cause.** Each element lost its quotes, whatever its type.

**Fix.** An element of `jsonb` keeps its text.

**Test.** `a_live_query_takes_the_strings_in_a_list_of_json_for_strings` in `testing/program/drivers/outcomes.py`. It fails with the program as it was before the fix.
