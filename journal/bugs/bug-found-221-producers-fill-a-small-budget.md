# As many producers as were allowed did not fit in a small budget

**How it showed.** Under `--memory 256MiB`, 110,000 producers with long names took the process to 370 MiB.

**Cause.** Heap profiles found four.

- Producers were limited by their number, in two rooms. One takes 1.5 kB at first, 4 kB with all its receipts and 9 kB with 64 gaps, so full rooms overran any budget.
- Each snapshot copied every producer that had a new receipt, which took 43 MB for 31,000 producers.
- A batch that applies nothing, as one that gets 413 does, need only be remembered for 4 s. It was kept for up to 30 s in each ledger, and in each snapshot.
- The clients' pipelined requests made each connection's buffer grow, which is [found-320](bug-found-320-idle-connections.md).

**Fix.** The ledger counts the memory of each producer, and reserves 4 KiB for it so that it can go on to fill its receipts. New producers get 413 once all take nine sixteenths of the budget,
or less of a small one. Large owners are refused first, and known producers last. Snapshots are encoded straight from the ledger, in the same format.
Batches that applied nothing are forgotten on time, and further ones wait while there is one for each 8 KiB of the budget. Nothing is forgotten sooner than was promised.

The case above now peaks at 219 MiB. With 2,000 connections, 43 batches from each producer and as many gaps as are allowed, the peak was 251 MiB.

**Test.** `producers_and_their_gaps_are_refused_before_they_fill_a_small_budget` and `batches_that_apply_nothing_wait_while_too_many_are_remembered` in `crates/log/src/tests/receipts.rs`.

**Cost.** 256 MiB have room for about 21,000 producers, where they had room for 62,500 and a second room. From 512 MiB on the first room is as large as it was, and one owner gets three quarters of what it did.
Once the memory is full, a known producer with many gaps or refused rows can get 413. Keeping receipts on disk would avoid that, and was not tried.

**Review.** Under 256 MiB, 26,000 producers sent one batch each, four times over. The server was killed twice amid that, and twice after it had been idle for 35 s.
19,175 producers had room and the others got 413. Every resend got its first stamp, and no row was there twice. In the code, a resend is recognised before room is asked for, and only batches that applied nothing are forgotten sooner.
