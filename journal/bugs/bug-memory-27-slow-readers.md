# Thousands of slow subscribers were not counted

**How it showed.** Under `--memory 512MiB`, 2,000 subscribers that stopped reading a view of 500,000 rows took the process to 900 MiB.

**Cause.** Each held a block of each run and a piece of its line, and nothing counted those.

**Fix.** Readers may take a quarter of the budget (`crates/gateway/src/follow/memory.rs`). A subscriber reserves room before a line of many rows, and
each piece is counted until its connection has written it. Once three quarters are taken, new subscribers and large reads of `GET /v1/views/NAME` get 429.
Once all is, a subscriber that needs room waits up to 20 s and is then told to resume, and one that has not taken its last piece gets no other.
A limited token may hold only as much as it leaves free.

**Test.** `readers_that_stop_reading_are_counted_and_those_beyond_the_budget_are_refused` in `testing/program/api/many_clients.rs`.

**Cost.** For each GiB of budget, about 300 clients can be partway through a large view at once. Each piece takes one more allocation.
