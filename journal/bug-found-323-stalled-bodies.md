# Stalled uploads could take 384 MiB under any budget

**How it showed.** Under `--memory 256MiB`, twelve clients that each sent all but the last byte of a body of 32 MiB took the process to 396 MiB.

**Cause.** The gateway's budget for input is 512 MiB whatever the process's budget is.

**Fix.** Bodies that are still arriving also count against half of `--memory`, or 128 MiB, which has room for the largest batch. They are refused by the same rules: large ones first, and no token may take all.

**Test.** `bodies_that_stop_arriving_take_no_more_than_half_of_a_small_budget` in `testing/program/api/ingest.rs`.

**Cost.** Under a budget of less than 1 GiB, fewer large batches can be uploaded at once, and the others get 429.
