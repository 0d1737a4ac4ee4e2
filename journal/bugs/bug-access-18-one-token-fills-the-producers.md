# One stolen scanner kept other scanners out of the table of producers

**How it showed.** One token sent a row under each of 32,000 names, and was dropped. Then 18,500 of 39,000 scanners got 413 for their first batch, and would have for a week.
A token could do the same under its plain name, by leaving gaps between its sequences.

**Cause.** One owner could take half of the room that all share, and a name without a slash could take four fifths.

**Fix.** An owner takes at most 64 producers' worth of the common room. Owners that need more share a second room of the same size, under the former rule of halves.
A name without a slash is its own owner. So a sender with few producers has its place until about 780 tokens have been stolen, whether or not they have been revoked.

Forgetting the producers of a dropped token was ruled out. A token of the same name may be issued again, and its resends would then be applied twice.

**Test.** `a_client_that_makes_many_producers_leaves_room_for_the_others`, which expected the others to lose that half, and
`a_producer_that_leaves_many_gaps_leaves_room_for_the_others`, in `crates/log/src/tests/receipts.rs`.

**Cost.** The log may remember half as many producers again if one owner takes all that it may, and twice as many at most. Owners that have over 64 producers still compete with each other.
