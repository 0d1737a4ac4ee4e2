# The fault suite missed two mutants of the stores

**How it showed.** The runs of the fault suite that `store-is-not-repaired` and `store-trusts-its-disk` name both ended with no violation, so `cargo xtask mutants` would have failed. The product was right.

**Cause.** In each run a second defence kept the mutant from doing harm.

- With `store-is-not-repaired`, seed 1 empties the three stores in the first seconds, before the log's first snapshot. The last store saw that no store had 199 files that the log needed, and did not say that it had caught up.
  The sequencer had already read those rows, and wrote them into a snapshot. After 77 s the log no longer needed the files, so nothing was lost, and the run's 30 s were over.
- With `store-trusts-its-disk`, `forgetful-majority` keeps the only store that has the blobs down. Since [commit-01](bug-commit-01-a-machine-forgets.md) a restarted witness waits for both the others, so nobody reads the log
  until that store is back to supply them. In eight rounds on the stores, no node logged that a blob was missing.

**Fix.** The run for `store-is-not-repaired` lasts 180 s, so the stores are emptied again once the tables are in files. That loss is for good, and `cluster up` never returns.

`store-trusts-its-disk` names a new fault, `forgetful-stores`, in which the store that has the blobs is up but cannot read them. The sequencers and workers restart meanwhile. A first version restarted only the workers, and missed
the mutant, since a worker that is told that a segment is missing tries again. A sequencer exits. `forgetful-majority` is unchanged.

**Test.** Each mutant was planted in a debug build of c6e07695, and its new run failed, `forgetful-stores` in each of its three rounds. Without a mutant that fault
[passes](../checking-the-promises.md#the-verdicts). `cargo xtask mutants` itself, which uses a release build, has not been run again.

**Cost.** `cargo xtask mutants` takes about two minutes longer.
