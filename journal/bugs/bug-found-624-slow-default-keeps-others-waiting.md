# One token's batch for a table with a slow default or constraint kept others' large batches waiting

**How it showed.** Under `--memory 256MiB`, a scanner sent 100,000 rows in 5 MB to a table whose default hashes a megabyte for
each row. Another token's batch of 700 kB, for another table, had no answer within 30 s. A `CHECK` of the same cost did the same.
Release 0.1.0 answers that batch. Nothing is lost, and only an administrator can create such a table.

**Cause.** The [limit on the work of decoding](../../docs/reference/limits.md#decoding) counts neither defaults nor the total of
the constraints. Since [memory-22](bug-memory-22-decoding-is-outside-the-budget.md), an input holds a part of the room for decoding
until it is done, and under a small budget one of a few megabytes holds all of it. Inputs that are small enough to be decoded on an
async thread need no room.

**Fix.** A limited token's input that has been decoded for 10 s is abandoned as soon as another's input is waiting for room
(`crates/gateway/src/decoding.rs`). It is checked before each slice of defaults and each piece of a constraint
(`crates/scalar/src/preemption.rs`), so an input that has neither is never stopped. Nothing has reached the log by then.
The refusal is `overloaded` and not `too_large`, since it depends on the load, and another copy of the batch may yet be applied.

Charging defaults and constraints to the limit on work would have refused batches that harm nobody, and Kafka records too, which
get 0.1 ms each. Holding a token to half of the room would not let it send a batch of the size that the contract allows.

**Test.** `a_batch_whose_defaults_or_constraints_take_minutes_gives_its_room_to_another_token` in
`testing/program/api/ingest.rs`, and `only_a_limited_token_is_preempted_and_only_while_someone_else_waits` beside the code.
By hand, a batch that takes 40 s was refused after 10 s when another token waited, and so was a `COPY`, whose session went on.
It was applied whole when it was alone, when only its own token waited, when the other token's batches were small, when the
waiting client had hung up, and when an administrator sent it.

**Cost.** Such a batch is refused for as long as others keep waiting, however often it is resent.
Its token must send fewer rows at a time. The other token still waits for 10 s, or for 20 s
behind two such batches, and for the slice of up to 256 defaults that is being computed. An administrator's batch is not stopped.

**Review.** Under 256 MiB, we had batches of CSV and NDJSON stopped in their defaults, one of CSV in its constraint, and a `COPY` inside a transaction. Each got `overloaded` and left no row.
The sequence of the NDJSON batch was still free, the transaction was rolled back, its session went on, and nothing panicked.
When the process was paused for 10.5 s under four tokens' ordinary batches, two got this 429, which blames their defaults. The table held exactly what was acknowledged.
Under 4 GiB, four tokens' slow batches took all eight threads and were not stopped, so another's large batch had no answer in 25 s, as the table of threats allows. Its small batch got in.
The review found [found-625](bug-found-625-slow-batches-keep-stopping-each-other.md), [found-626](bug-found-626-copy-is-stopped-only-every-256-defaults.md) and [found-627](bug-found-627-compiled-patterns-are-outside-the-budget.md).
