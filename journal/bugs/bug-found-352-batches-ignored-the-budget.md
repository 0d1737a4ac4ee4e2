# The size of batches, and of all that were arriving, ignored `--memory`

**How it showed.** Under `--memory 256MiB`, one client that sent batches of 60 MB took the process to 510 MiB, and three took it to 819 MiB. A restart that replayed such batches took 746 MiB.
Under 512 MiB, four clients with batches of 32 MB took it to 606 MiB. This broke the fix of [found-03](bug-found-03-replay-reads-large-ticks-ahead.md), which always has room for two ticks.

**Cause.** Under any budget a batch could have 64 MiB, and a gateway could hold 512 MiB of input. The gateway, the log, the replica and compaction each hold a batch.

**Fix.** A batch or a `COPY`, and its values once they are decoded, may take a sixteenth of `--memory`, from 20 MiB to 64 MiB. A larger one gets 413, unless it is a resend of one that was applied.
The bodies of all batches that await their stamp, and of the scripts that are arriving, share an eighth of `--memory`, and at least 40 MiB (`crates/gateway/src/decoding.rs`). The case under 512 MiB now takes 487 MiB.

**Test.** `the_size_of_one_batch_and_of_all_that_are_arriving_follows_the_memory` in `testing/program/api/ingest.rs`.

**Cost.** A batch of 64 MiB needs a budget of 1 GiB. With less than 4 GiB, large batches that arrive together get 429 sooner.

**What remained is [found-353](bug-found-353-heavy-input-of-wide-rows.md).** Under 256 MiB, a long run of batches of 8 to 20 MB still took 280 to 320 MiB, and its replay up to 370 MiB. Batches of 2 MB have reached 330 MiB, so a lower limit would not cure it.
A step of compaction takes whole ticks and holds several copies of them, which is the likely cause. Transactions kept their limit of 64 MiB under any budget until [found-480](bug-found-480-large-transactions-under-a-small-budget.md) was fixed.

**Review.** A batch of 30 MB that was applied under 1 GiB and resent under 256 MiB got its first stamp, and a `COPY` of that size was refused whole. Sources do not pass through this limit. No row was lost or repeated.
But `deltaflow load` of text ([found-470](bug-found-470-text-batches-too-large.md)) and the Python client's frames ([found-471](bug-found-471-frames-too-large.md)) could get 413 where they had worked. The first is fixed, and the second is open. This fix stays, since the overrun ended processes.
