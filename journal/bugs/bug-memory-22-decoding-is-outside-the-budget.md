# Batches that were decoded at once took several times the budget

**How it showed.** Eight sparse batches of 3 MB took 3,700 MiB under a budget of 1 GiB.

**Cause.** Eight inputs were decoded at a time, each within a quota that ignored `--memory`.

**Fix.** An input reserves the most that its quota allows from a quarter of `--memory`, and waits if that is not free.
It is first decoded within a quota of four times its size, so that ordinary inputs reserve little. See also
[memory-02](bug-memory-02-one-sparse-batch.md).

**Test.** `inputs_wait_for_room_and_one_that_needs_more_than_there_is_goes_alone`, in `crates/gateway/src/decoding.rs`.

**Cost.** Under a small budget, fewer large inputs are decoded at once. One that expands more than four times is partly
decoded twice.
