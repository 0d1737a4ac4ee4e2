# A resend did not get its first answer if many scattered rows had been refused

**How it showed.** Every other row of a batch of 10,000 was malformed and skipped. The table was made again with another type, and the resend got `already_applied`.

**Cause.** A receipt kept its list of refused rows only up to 4 KiB, and after a minute only 1 KiB for each producer. Otherwise it kept a hash, which
is of no use once the rows decode differently.

**Fix.** Every list is kept for as long as its receipt. It is stored as a bitmap if that is shorter than its runs, so it takes at most 25 kB.
Memory is bounded as it is for producers, by refusing and never by forgetting. Lists of over 64 bytes share a room of 1 KiB for each producer that there
is room for, which is what they could take before. An owner may take half of what the others leave.

**Test.** `a_long_list_of_refused_rows_is_remembered_across_a_restart` and `lists_of_refused_rows_have_limited_room_of_which_one_owner_takes_half` in `crates/log/src/tests/resends.rs`.
The first replaces a test that expected `already_applied`.

**Cost.** An owner that has filled its share gets 413 for further batches with such lists. Under the smallest budget that takes 1,280 receipts for batches of
100,000 rows of which half were refused, or 10,000 of which one row in a hundred was.
The room is shared by all owners, and a producer's latest 64 lists stay until it sends batches without such lists, or has been idle for a week. So about 40 loads
of the former kind fill it for everyone. Receipts may now hold a bitmap, in the unreleased format 3.
