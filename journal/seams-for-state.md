# Seams for another layout of state

**Problem.** A table that is changed in place is to hold the state of keyed tables and of a top 1, and chains of operators are to run as one task. Both changes would have met in the same few files.
The file format of state was in two crates, operators named ranks and found their arrangements by position, and the worker was one object of 33 fields.

**Options.** None was timed, since none changes the work that is done. The tests that count work pass with their limits unchanged.

| question | options | choice, and why |
| --- | --- | --- |
| How does another layout stand in for runs? | A trait with two implementations, or an enum inside `Arrangement`, `ArrangementReader`, `Snapshot` and `StateImage`. | Neither yet: those four types are opaque, and the format declares a kind. A trait with one implementation would have fixed about 30 methods, of which a unique key needs a dozen. |
| Who owns a checkpoint's files? | The state crate, or the cluster. | The cluster keeps the folder, the envelopes and the transfer, since views' histories and outboxes share those files. The state crate decides what the pieces are, and which need writing. |
| How does the budget evict without knowing pages? | A callback, or a trait. | The trait `Evictable`, which blocks of another layout can implement. It costs an indirect call for each candidate, on the path that evicts. |
| What is a pipeline? | A fused chain, or one node. | One node, since the planner fuses maps already. `compile` holds the decisions that installing used to make as it went. |
| How is sortedness stated? | A type for each chunk, or for each pipeline. | For each pipeline. Chunks pass through queues, spills and exchanges as one type. `compile` refuses a join whose input is not sorted, where only a debug assertion noticed before. |

**What stayed.** A backfill still scans by ranges of ranks, because the log names its slices so. Runs and pages are still public, for the tests of the file format alone.
A probe still waits for the disk, and cannot answer "not yet".

**One difference.** An operator used to send each piece of output singly whenever its first arrangement had any reader, a checkpoint included. Now only a node that a join can read does so.
