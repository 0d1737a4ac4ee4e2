# Stalled uploads could take 384 MiB under any budget

**How it showed.** Under `--memory 256MiB`, twelve clients that each sent all but the last byte of a body of 32 MiB took the process to 396 MiB.

**Cause.** The gateway's budget for input was 512 MiB whatever the process's budget was.

**Fix.** Every HTTP body that is arriving counts against the budget for bodies of [found-352](bug-found-352-batches-ignored-the-budget.md), which is an eighth of `--memory` or 40 MiB.
A batch that is too large to be decoded counts as the largest that can be, so those that stall hold at most 74 MiB of 256. They are refused by the same rules: large ones first, and no token may take all.

**Test.** `bodies_that_stop_arriving_take_no_more_than_half_of_a_small_budget` in `testing/program/api/ingest.rs`.

**Cost.** Under a budget of less than 4 GiB, fewer large batches and scripts can be uploaded at once, and the others get 429.

**Review.** Stalled bodies stayed within their room, but one token could hold three quarters of it, which is fixed as [found-472](bug-found-472-one-token-holds-most-room-for-bodies.md).
That entry also says which batches still get 429 beside a stalled upload.
