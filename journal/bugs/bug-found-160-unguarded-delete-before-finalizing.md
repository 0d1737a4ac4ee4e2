# Deletes chose the same copy until an upgrade was finalized

**How it showed.** In a cluster that had been upgraded and not finalized, twelve batches each deleted 1.5 from a table that held it in other forms. All were acknowledged,
and ten rows went. [http-11](bug-http-11-delete-misses-an-equal-row.md) had left this case.

**Cause.** At cluster version 1 such a batch had neither a guard nor a lease, since a sequencer of 0.1.0 gives a receipt even to a batch whose guard has a conflict.

**Fix.** A batch without a producer gets no receipt, and so is guarded as at version 2. One with a producer is sent only while 200 ms of a table lease are left.
That was weaker than a guard, since the batch could be delayed until its lease had expired. [found-211](bug-found-211-delete-delayed-past-its-lease.md) closed that gap.

**Test.** `a_batch_does_not_rely_on_an_outdated_reading` in `crates/log/src/tests/table_leases.rs`.

**Cost.** At version 1, such a batch with a producer is looked up twice, and holds up other writers to its table meanwhile. It gets 429 if it deletes a row
in another form and its lookup takes 3 s.
