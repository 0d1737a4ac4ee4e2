# Building JSON from one long value, many times over, ended the process

**How it showed.** Under `--memory 512MiB`, a dashboard subscribed to `jsonb_build_array` of one string of 10 MB, a thousand times. The process was killed at 1.5 GiB, and so were the next four.
`to_jsonb` of a row with such columns did the same. This is a sibling of [access-04](bug-access-04-repeated-values.md).

**Cause.** Every argument was converted to JSON before the growth of the result was checked.

**Fix.** The conversion stops as soon as the growth passes the limit. The same calls fail as before, with the same error.

**Test.** `json_that_repeats_a_long_value_is_refused_before_it_is_copied` in `testing/program/api/intruders.rs`.

**Cost.** None.

**Review.** The running total equals the sum of the parts less the longest, so the same calls are refused as before. Thirteen live queries that repeat a string of 10 MB hundreds of times were run under `--memory 512MiB`.
They had it as a value, a key, JSON and an array, and in `row_to_json`, `json_agg`, `ROW`, nested constructors, `concat`, `greatest` and `IN`. Twelve stayed below 210 MiB, so the fix held.
The other repeated it in the `ORDER BY` of `string_agg`, and ended the process ([found-562](bug-found-562-sort-keys-copied-a-long-value.md)).
