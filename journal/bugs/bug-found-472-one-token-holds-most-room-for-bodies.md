# One token could hold three quarters of the room for bodies

**How it showed.** Under `--memory 256MiB`, a scanner stalled an upload of 10 MiB and then one of 19 MiB. Another token's batch of 2 MiB then got 429.
The manual says that a stolen scanner holds at most half.

**Cause.** A request must leave free what its token's other requests hold, but its own size counts only up to a quarter of the room.
That was of little account in 512 MiB. Since [found-352](bug-found-352-batches-ignored-the-budget.md), one body can be half of the room.

**Fix.** A limited token's bodies take at most half of that room together.

**Test.** `one_token_holds_at_most_half_of_the_room_for_bodies` in `testing/program/api/intruders.rs`.

**Cost.** With up to 1 GiB, a limited token's largest batch gets 429 while another of its batches is under way.
Beside a token that holds its half, others' batches may have a quarter of the room, which is 10 MiB under the smallest budget and all 64 MiB from 2 GiB on.
Larger ones got 429, which promise 5 allows. Room for both would be 80 MiB of a budget of 256 MiB.

**Review.** The limit holds. Release 0.1.0 did not refuse those larger batches, so that was a bug, [found-492](bug-found-492-stalled-upload-keeps-out-large-batches.md).
The test relied on ending within the 30 s for which a body may be silent, and could otherwise fail or wait for ever. Its stalled body now drips, and its wait has a limit.
