# Building JSON from one long value, many times over, ended the process

**How it showed.** Under `--memory 512MiB`, a dashboard subscribed to `jsonb_build_array` of one string of 10 MB, a thousand times. The process was killed at 1.5 GiB, and so were the next four.
`to_jsonb` of a row with such columns did the same. This is a sibling of [access-04](bug-access-04-repeated-values.md).

**Cause.** Every argument was converted to JSON before the growth of the result was checked.

**Fix.** The conversion stops as soon as the growth passes the limit. The same calls fail as before, with the same error.

**Test.** `json_that_repeats_a_long_value_is_refused_before_it_is_copied` in `testing/program/api/intruders.rs`.

**Cost.** None.
