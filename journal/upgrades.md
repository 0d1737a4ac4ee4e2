# Upgrades: formats are tagged, and a standby pool runs the new release

**Problem.** Everything was encoded by position, with a version number that had to match exactly. The segment format was at 10 and the manifest at 11, and each
step had made all stored data unreadable. The catalog held bound queries, so even a new SQL function in the middle of an enum did that. We want neighbouring
releases to run side by side, a way back until the operator gives it up, and no ceremony for a developer who adds a field.

## The encoding

| option | what it costs | |
| --- | --- | --- |
| Protocol Buffers | A second definition of every type in the catalog, the plans and the log, and conversions both ways. | not built |
| MessagePack or CBOR through serde | Each new field needs attributes to be left out and to be filled in. `Some(None)` reads as `None`. An old reader either drops a new field silently, or refuses every message that has it. | not built |
| A serde format of our own, with names for tags, that leaves out empty fields (chosen) | 700 lines. | |

Leaving out what is empty gives one property that everything else rests on: **a value that uses nothing new has the same bytes in both releases.** So an old reader can
refuse every field that it does not know, and never misread a definition. And the ids of plans' nodes, which are hashes of those bytes, stay the same. The catalog records
the planner's choices by those ids, so with ids by position a new release would have planned all 600 of Marrow's views without sharing.

Names cost room. A receipt went from about 20 bytes to 117, so receipts stayed positional, as do rows and the pieces of checkpoints.

**The catalog keeps each view's SQL and its bound query, by names.** We considered keeping the SQL alone and binding it on load. Every node holds the catalog, so sequencers would
need the binder. And two releases that bound one text differently would compute different views from one log, while their answers are being compared.

## What may be stored

The layout in each tick states a *cluster version*, which rises only when the operator finalizes. Until then, a release must store nothing that the previous one cannot read.

| option | what it costs | |
| --- | --- | --- |
| Each new feature checks the cluster version. | One check that is forgotten makes the log unreadable to half the cluster. | not built |
| Sequencers are upgraded last, and refuse what they cannot read. | A sequencer that a package manager restarts would finalize by accident. | not built |
| The program holds the list of tags that each version knows, and checks every catalog change and every snapshot's manifest against it (chosen). | The list must be recorded at each release, which a test demands. | |

## State

The workers' state and the rows that shards exchange have no tags, and are not converted. A standby pool that runs the new release computes everything from the log, and takes over as it does in
[resharding](resharding.md). Gateways compare both pools' answers meanwhile. Rolling back is the same command, run with the old program.

Workers with different versions of state refuse to form a replica or to exchange rows. A worker that dies during an upgrade is therefore started again with the program of its pool.

## Measured

`testing/fixtures/next_release.py` made the second build. It has another version of state, another encoding of checkpoints and of exchanged rows, the variants and fields of seven logged or sent types in
reverse order, and a new field in `Table`. The load was `deltaflow bench --rate 400000 --lateness 50 --retention 60 --seconds 240`, on virtual machines: three of 4 cores for the log and the gateways,
and three of 8 cores for each pool of three shards. It was one run.

| minute | what happened | p50, p99 and worst of live rows, ms |
| --- | --- | --- |
| 1 | An upgrade took 27 s, and the rollback began. | 115, 265, 357 |
| 2 | The rollback ended after 41 s, and a second upgrade restarted the stores, sequencers and gateways. | 140, 339, 487 |
| 3 and 4 | Both pools ran. With expiry running and two replicas on three machines, the new one stayed 1 to 2 s behind, and took over only once the load had ended. | at most 131, 222, 282 |

No row took over 487 ms, and all 600 views were right. The second build also had an experiment with [catching up](resharding.md#measured) that we did not keep.

The referee watched the same two builds through an upgrade, a rollback, a second upgrade and its finalization, at 5,000 scans a second on a busy machine. All six promises held in each of three runs.
It declared the first two invalid, since it had itself sent late, by 16 s and by 59 ms. The third passed, with a p99 of 268 ms and no row over 474 ms. An earlier run at 10,000 a second, at a load average
near 200, had right answers too, but its input fell a minute behind soon after a rollback. We put that down to the machine, and did not see it again.

The fault suite upgraded and rolled back between the two builds for five minutes, with no violation.

**Wrong guesses.**

- We assumed that whatever postcard could write and read back, any serde format could. A dictionary wrote its strings as lists of numbers and read them as bytes, which are the same only by position.
  The fault suite found it, as an ad-hoc query that was never answered.
- The first make-believe release crashed whenever it restored a checkpoint. That was a fair test: its pool never took over, and the old program's `upgrade` put everything back in 9 s.

**Look again** if computing every view takes too long to do for each release. A release that keeps the state version can already be restarted in place.
