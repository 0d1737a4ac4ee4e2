# Stores, witnesses and etcd members change through the log

**Problem.** The list of stores picked each blob's three homes, its first three entries were the witnesses, and every tick and every greeting
covered it. So a store could be replaced only at its own address, and none could be added. Any node may miss a change, for any length of time,
and may come back with an old file or an old disk. The options below were weighed, not measured.

## Who says which layout is in force

| option | what it costs | |
| --- | --- | --- |
| each node's file, with the operator waiting between phases until all nodes have the edit | One node that is down blocks the change, or else comes back and writes by the old list. | not built |
| a key in etcd | etcd can forget, and only sequencers and witnesses may talk to it. | not built |
| a version of the layout in every tick, with the file as a proposal (chosen) | A node whose file is past version 0 must hear from a witness before it starts. | |

Ticks already stated the layout. The greeting now covers the layout of version 0, which every later one carries as a hash. A file with the log's
version and other keys is refused as before, so a slip of the editor still changes nothing.

## Blobs

| option | what it costs | |
| --- | --- | --- |
| write to a quorum under both the old and the new layout until the copying is done | Up to six writes for each segment, two more phases, and it still needs a way to stop a writer that knows neither. | not built |
| a store confirms no write for an earlier layout than its own (chosen) | A writer that is behind repeats one write, to the stores of the layout that the refusal names. | |

A write already ended with two stores confirming their copies, and a store already caught up by listing all the others. So the rule is small.
A store gives its listing for layout N only once it knows of N, and from then on confirms nothing for N − 1. Whatever was confirmed under
N − 1 is therefore in the listings. A store denies having a blob only once it has caught up under the reader's layout, and a reader that gets neither
the blob nor two denials asks every store.

One more rule was needed. Suppose that a blob is on B and C, that the new layout assigns it to A, C and D, and that B loses its disk. B has caught up as
soon as it holds its new share, though A and D may not have fetched theirs. The operator may then take C's disk, and the blob is gone. So a store that
is catching up also copies every blob that fewer than two others list.

## Witnesses

Going from A, B and C to D, B and C in one step is unsafe: D and B could commit ticks while A and C told a reader that there were none. We use
Raft's rule of one change at a time. The sequencer writes one tick whose only witnesses are B and C, and once that stands it writes one that adds D.
Every answer of a witness carries the latest layout that it knows of, and a client starts its count again when it learns of a later one. D then
catches up as a witness with an empty disk does.

If B or C fails during that one tick, the log waits for it. The sequencer checks just beforehand that both have caught up. A joint quorum of both
lists would not wait, but every read would have to count two quorums. (It [now does](bugs/bug-log-10-joint-quorum.md).)

## etcd

A member already rejoined under a new identity at every start. It now removes its earlier identity by name, not by address, and clients take
their endpoints from the layout.

## Checked

The simulation's `--reshape` has an operator add, retire, replace and give up stores while all its other faults go on. Each process starts from any
layout that the log has ever stated, and a store's disk is emptied the moment that it is let go.

It found one bug, in schedule 422. A witness copies ticks by a read that waits until its peer has the next one. A replaced witness that keeps running
never gets another, so a witness that started from an old layout waited on both of its peers for ever. The read now starts again when the layout changes.

With the rules for confirming, restoring, letting go and replacing a witness all taken out, 400 schedules noticed none of it, since each takes a rare order of
events. So each rule has a test of its own that forces that order, and a planted bug to show that the test can fail. [Resharding](resharding.md#measured) has a replacement under load.

**Look again** if adding a store must free space at once. The old homes keep their surplus copies until the log deletes the blobs, which for a table
with no retention may be never.
