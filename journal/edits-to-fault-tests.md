# The edits to existing fault tests, checked

A fault test that fails may be replaced only if it was itself wrong, and only by one that is as strict. Someone who had written none of them read every line that was removed or changed between a913bc48 and 362a355c in
`testing/faults`, `testing/program/cluster`, `testing/program/faults.rs`, `testing/simulation`, `testing/crates/quorum` and `testing/mutants`. No seed, rate, duration or limit of a check was changed, and no test or mutant was deleted.

| edit | was the old test wrong? | is the new one as strict? |
| --- | --- | --- |
| After a restore, a batch that the backup lacks may be answered as a duplicate if the test sent it more than once (`load.rs`). | Yes. Its client hangs up after 300 ms and resends, and the first request may have been applied. | Yes. The stamp must still be later than every one from before the restore, so a receipt that had survived would show. The old test let a duplicate have only its old stamp. |
| The truncation across a crash takes `manifests` in place of the partitioned `fleet.legs` (`postgres/sources.rs`). | No, the system changed. Since [found-71](bug-found-71-truncation-hides-a-rewrite.md) that table needs a snapshot, which the test forbade. That is a recorded cost, and the rows must be the same. | It was not. `fleet.legs` was truncated later, but with no crash and without the writes around it. The old transaction and the crash are now back at that place, and the test passes. |
| A test waits for a free range of ports (`rig.rs`). | Yes. It failed when more tests ran than there are ranges. | Yes. The wait comes before anything is started. |
| The quorum's test servers sync off their runtime's thread (`support.rs`). | Yes. A slow sync held up heartbeats, which it cannot do in a node. | Yes. |
| `intruders` has more attacks and more objects. | No. | Yes. Every old attack remains, and the new ones count against the same limit on growth. |
| Five faults are new. | No. | Yes. They have no weight, so each seed deals what it did. |
| Three in four of the simulation's numbered batches have a fingerprint, a failed witness is a panic, and `--hosts` is new. | No. | Yes. Without `--hosts` these edits draw no further random number, and the checks are untouched. |
| Seven mutants have moved with the code that they change. | No. | Yes. Each plants the same bug. |
| `retractions-overtake-a-backfill` has two hunks, and `time-is-complete-on-one-witness` is written for the new count of witnesses. | No. | Yes. Each plants the same bug in all the code that now guards against it. |
| `retraction-of-a-winner-is-pruned` plants another bug, since retractions are no longer pruned at all. | No. | It was not, since any test of the oracle could catch it. It again names the tests of expiry, which do. |

Six of the ten changed mutants were run, and each was caught: the last three above, `forgotten-writes-are-trusted`, `overtaken-source-commits` and `own-clock-is-trusted`. The other four were only read.
