# The input buffer did not follow `--memory`

**How it showed.** Under `--memory 512MiB`, one token's unfinished messages took a server to 348 MiB. Its share was 256 MiB under any budget, which is all of a budget of 256 MiB.
[access-09](bug-access-09-unfinished-messages.md) had charged the messages to that buffer.

**Cause.** The buffer's size was a constant.

**Fix.** It is half of `--memory`, from 256 MiB to 512 MiB. A smaller one would not let a limited token send the largest `COPY`.

**Test.** `the_input_buffer_is_smaller_under_a_small_budget` in `testing/program/api/intruders.rs`.

**Cost.** Under a budget of less than 1 GiB, fewer large batches are held at once before others get 429. Several tokens together can still fill a budget of 256 MiB.
