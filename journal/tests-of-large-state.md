# Reaching the paths that only large state takes

## The problem

Keyed expiry, coded slabs, cut schedules, derived nodes, shadow purges and key ranges are on by default, and no test of the program met them under a fault (K90, K101). No mutant was planted in any of them.

## What was chosen

`testing/program/cluster/large_state.rs` has two runs on twelve nodes, whose answers follow from arithmetic. Each fails unless its paths were taken: three say so in the debug log, `EXPLAIN` shows a derived node, and shadow views take a version of the catalog.
CI also runs the history checker for a minute, the loss of each zone, and dbt.
The test of dbt injects no fault. It got 15 minutes instead of three, after it ran out of time on a machine with a load of over 200. Its audit log showed steady progress.

## What was tried or rejected

- Larger data in the fault suite would change runs that must stay as they are, and SQLite recomputes each of its answers.
- A counter in `/metrics` for each path would be a public interface that only tests need.
- The first two attempts never coded a slab. We guessed that the keys were too long. The cause was that the table was not partitioned by its barcodes, so no state had them as its key. Without its assertion the test would have passed.
- The other clients of `./test --tools` stay outside CI. They take seven minutes and 3 GB to install, which would pass the goal of 45 minutes.

## Mutants

Seven were planted, and each was run once.

| mutant | outcome |
| --- | --- |
| `slab-gives-out-an-id-twice`, `sweep-forgets-its-cut`, `promoted-key-keeps-its-output`, `purged-rows-reach-the-copy` | Caught by the unit tests that we expected. |
| `key-table-misses-an-earlier-time` | Missed by the key table's own tests, and caught by its operator's. |
| `rebinding-resumes-views` | Survived the binder's tests, which gained one. |
| `key-range-misses-its-first-key` | Survived the tests of key ranges. The first new test seemed to catch it, but failed without it too, since its table was too small. The second catches it. |
