# The input buffer did not follow `--memory`

**How it showed.** Under `--memory 512MiB`, one token's unfinished messages took a server to 348 MiB. Its share was 256 MiB under any budget, which is all of a budget of 256 MiB.
[access-09](bug-access-09-unfinished-messages.md) had charged the messages to that buffer.

**Cause.** The buffer's size was a constant.

**Fix.** It is half of `--memory`, from 256 MiB to 512 MiB. A smaller one would leave a limited token too little for the largest transaction. HTTP bodies have [a smaller budget](bug-found-352-batches-ignored-the-budget.md) within it.

**Test.** `the_input_buffer_is_smaller_under_a_small_budget` in `testing/program/api/intruders.rs`.

**Cost.** Under a budget of less than 1 GiB, fewer large batches are held at once before others get 429. Several tokens together can still fill a budget of 256 MiB.

**Review.** At first this was only read. Nothing was found in the limit itself. The smaller room for bodies had [found-472](bug-found-472-one-token-holds-most-room-for-bodies.md).
Later, four tokens left 56 messages of 16 MiB unfinished. The peak was 217 MiB under `--memory 512MiB`, and 428 MiB under 1 GiB. Another token's small batch was accepted meanwhile, and a batch of 15 MB once they had hung up.
Under 256 MiB, eight tokens' unfinished messages have since been seen to stop at [the room for requests](../../docs/reference/http.md#many-clients), with a peak of 185 MiB.
