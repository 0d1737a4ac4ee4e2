# Large transactions overran a budget of 256 MiB

**How it showed.** Under `--memory 256MiB`, six sessions each inserted 60 MB in a transaction. Three were kept, and the process took 305 to 311 MiB, where 281 are allowed.
Their commits then got 429, because the process was over its budget. A single session that committed 60 MB three times took it to 412 MiB.

**Cause.** [Batches follow the budget](bug-found-352-batches-ignored-the-budget.md), but transactions did not. One could have 64 MiB under any budget, and a gateway's room for uncommitted rows was at least 256 MiB.
The rows that a statement was still gathering were not counted at all.

**Fix.** A transaction may take a sixth of what `--memory` has beyond 112 MiB, from 24 MiB to 64 MiB. Under less than 2 GiB, all transactions share three sixteenths of the budget (`crates/gateway/src/transaction_memory.rs`).
The lines of a `COPY` and the rows that a statement gathers count as they come. A transaction within the limit always fits alone, so what is refused as `overloaded` can succeed later, and what never can is `too_large`.
A large commit also [makes room first](bug-found-353-heavy-input-of-wide-rows.md). Sources and replays do not pass through these limits. A transaction of 66 MB that was acknowledged under 1 GiB replayed under 256 MiB, in 208 MiB.

| load | budget, MiB | peak before, MiB | peak now, MiB |
| --- | --- | --- | --- |
| Transactions of 25 MB, after 200 MB of state | 256 | 346 | 255 |
| Eight transactions of 520,000 narrow rows | 256 | 274 to 329 | 228 to 239 |
| Six sessions with 12 or 15 MB each | 256 | | 216 to 217 |
| Four transactions of 66 MB | 512 | | 357 |
| Six sessions with 33 or 45 MB each | 512 | | 347 to 410 |

A limit of 32 MiB reached 251 to 291 MiB, and a room of a quarter of the budget passed the limit under 512 MiB. Both were measured before freed copies were given back at once, so the limits may be somewhat stricter than they need be.

**Tests.** `the_size_of_one_transaction_and_of_all_that_are_open_follows_the_memory` in `testing/program/api/limits.rs`, and `the_largest_transaction_fits_alone_under_every_budget` in `crates/gateway/src/transaction_memory.rs`.
`the_input_buffer_is_smaller_under_a_small_budget` now fills the buffer with unfinished messages of the same size, since twelve such `COPY` statements no longer fit.

**Cost.** A transaction of 64 MiB needs a budget of 496 MiB, or 683 MiB if it is a limited token's. That also bounds `CREATE TABLE AS`, an `ALTER TABLE` that copies its table, and so a dbt model that is a table.
Under less than 2 GiB, large transactions that are open together are refused as `overloaded` sooner, and an idle one keeps its room. With 2 GiB or more nothing has changed.

**Review.** Under 256 MiB, with an administrator and with a limited token, a transaction of 23 MiB survived repeated `ROLLBACK TO` and a commit that ran again, so its rows were not counted twice.
Abandoned `COPY` statements and cancelled inserts left no charge behind. Six sessions that ran refused transactions again committed every row exactly once.
The review found two more costs. The lines of a `COPY` count in place of its rows, so a limited token's second `COPY` of 19 MiB of hexadecimal is `too_large`, though the rows of both have only 19 MiB.
And two limited tokens with idle transactions can hold 36 of the 48 MiB. An administrator's transaction of 2 MiB is then refused, where one of 11 MiB used to pass. One of 1 MiB, `DELETE`, `PURGE` and `DROP` still worked.
A role's `idle_in_transaction_session_timeout` ends such transactions.

**Check of the tests.** When the limit and the room were made to ignore the budget again, the first two tests that are named above failed. They passed once the code was restored.
