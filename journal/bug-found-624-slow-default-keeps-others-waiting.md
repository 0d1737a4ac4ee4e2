# One token's batch for a table with a slow default or constraint keeps others' large batches waiting

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, a scanner sent 100,000 rows in 5 MB to a table whose default hashes a megabyte for
each row. Another token's batch of 700 kB, for another table, had no answer within 30 s. A `CHECK` of the same cost did the same.
Release 0.1.0 answers that batch. Nothing is lost, and only an administrator can create such a table.

**Cause.** The [limit on the work of decoding](../docs/operations/security.md#limits) counts neither defaults nor the total of
the constraints. Since [memory-22](bug-memory-22-decoding-is-outside-the-budget.md), an input holds a part of the room for decoding
until it is done, and under a small budget one of a few megabytes holds all of it. Inputs that are small enough to be decoded on an
async thread need no room.

**Why it is open.** No fix was built. Charging defaults and constraints to that limit would refuse batches and `COPY` statements
that are applied today, and Kafka records too, which get 0.1 ms each. Holding a token to half of the room would not let it send
a batch of the size that the contract allows.

**Test.** `testing/known_issues/found/found-624-slow-default-keeps-others-waiting.py`.

**Cost.** None, since nothing was changed.
