# Many window functions over one long value exhausted the memory

**How it showed.** Under `--memory 512MiB`, a dashboard subscribed to 200 calls of `first_value`, each with a frame of its own, over one string of 10 MB. The process was killed at 1.5 GiB, and so were the next three.
A view with 100 calls of `lag` over 30,000 strings of 200 bytes reached 762 MiB. This is a sibling of [access-04](bug-access-04-repeated-values.md).

**Cause.** The window operator reserved memory for the rows that it read. Each call then built a column with its own copy of the strings that it picked, and the limit on a row applied only afterwards.

**Fix.** If the calls could pick more than was charged for the rows, their values are measured one call at a time, and the charge is raised to their total (`Stretch::take_picked_strings`).
Sharing the input's strings would not have been enough, since the state packs each column separately.

The charge alone suspended a view with 30 calls of `lag` over 5,000 strings of 1 kB, which had worked. So a sweep now takes only as many changes at once as keep the copies within half of the working memory, and treats the others as unread (`Windows::revise_near`).
The subscription is now stopped after a peak of about 150 MiB, with `last_value`, `min` and `max` too. The view with 100 calls gives the same answer as before within 243 MiB.

**Test.** `many_calls_that_pick_a_long_string_are_charged_for_their_copies`, `many_calls_over_many_strings_with_small_frames_are_computed_in_parts` and `holding_changes_back_for_their_strings_gives_what_recomputing_does` in `crates/dataflow/src/operators/window/tests.rs`.

**Cost.** A view is suspended if the strings that its calls pick in one stretch that cannot be divided take more than a sixth of `--memory`, counted as at least 64 MiB and at most 512 MiB.
A view with more than three such calls over strings of 16 bytes or more may compute them twice. Other views are charged as before.
A later part of a sweep reads the earlier one back with all its values, so a few queries and views with a dozen such calls or more are now refused or suspended at once. One has 12 calls of `lag` over 30 strings of 100 kB under `--memory 256MiB`.
Each such view that was tried had been suspended by an insert or a delete before the fix, but the queries had been answered. Queries with 20 calls took up to five times as long, and one that used to answer passed a timeout of 40 s.
The fix stays, because the old bug let a dashboard end the process.

**Review.** About 10,500 random cases with tiny limits were compared with recomputing, and none differed. They had ties, duplicates, nulls, deletes, several groups, every kind of frame and spilled changes. The limits ended 3,084 of them early.
With strings of 20 bytes to 100 kB, the builds with and without the fix gave the same answers wherever both answered. No case with eight calls or fewer was newly suspended.
