# Sorting an aggregate by one long value, many times over, ended the process

**How it showed.** Under `--memory 512MiB`, a dashboard subscribed to `string_agg('a', '' ORDER BY s, s, ...)` with 300 keys, where `s` was one string of 10 MB. The process was killed at 1.5 GiB.
This is a sibling of [found-560](bug-found-560-json-copied-its-arguments.md).

**Cause.** A repeated key is computed and charged once. The list's entry then had a copy for each repetition, and was charged only once it was complete.

**Fix.** The keys after the first are charged before they are copied (`crates/scalar/src/eval/list.rs`). The subscription is now stopped after a peak of about 170 MiB.

**Test.** `sort_keys_that_repeat_a_long_value_are_refused_before_they_are_copied` in `testing/program/api/intruders.rs`.

**Cost.** Those keys count once more towards the limit on the values that are computed for one row.

**Review.** `string_agg` and `array_agg` with two to five sort keys over text of 20 bytes to 100 kB gave the same answers as before. By reading, the entry is null only once the meter is spent, and the whole result is then discarded.
