# One stalled disk made a gateway keep a minute of input

**How it showed.** With one store's disk stalled, a gateway grew far beyond its `--memory`.

**Cause.** The write to a blob's third store went on for up to two timeouts of 30 s, however many others did.

**Fix.** A writer lets at most 32 MiB of such writes go on after their blobs are durable, and cancels any more. The store
fetches those blobs in its next repair.

**Test.** `a_writer_keeps_only_so_many_blobs_for_a_stalled_disk` in `testing/crates/quorum/quorum/stores.rs`.

**Cost.** While a store is that far behind, new blobs have two copies until its next repair, as they do while it is dead.
