# Salvaging a log

**Problem.** If two stores lost their disks while the third was three seconds behind, no command recovered anything. Nor did one if only a log's bucket survived. The data was there: copying the newest
manifest into `backups/` by hand lost 10.4 s from the store, and 5.2 and 7.5 s from the bucket.

**Options.** Only the last was built.

| option | why not |
| --- | --- |
| Let the survivor outvote the lost stores, and carry on in place. | Clients have seen stamps that are gone, and the same log would give them to other rows. A restore already tells subscribers, pauses sinks and detaches slots. |
| Restore the newest whole snapshot. | It drops up to ten seconds that the store has, and a log's first ten seconds altogether. |
| In a bucket, also apply the segments that follow the snapshot. | Only a tick says whether a segment was admitted, in which order, and which of its batches were duplicates or conflicts. |
| Restore that snapshot, and compact the surviving ticks on top of it. | This was chosen. The new log still begins at tick 0, so etcd and the witnesses do not change. |

**The design.** A store's witness has the ticks, and the compactor's own code applies them, so receipts, purges and sources' offsets come back as of the same tick as the rows. The salvage ends before the first tick whose
segments are not all there. Going on past it would give tables that never existed, and receipts that call a lost batch a duplicate. For the same reason it never ends between a transaction's definitions and its rows,
and a snapshot that lacks one file is not used in part.

A manifest that was never published is as good as any, since a compactor reads only ticks that stand. A witness's last tick may not have stood, but etcd had chosen it, and its senders were in doubt, so we keep it.

With more than three stores each has only a share of the blobs, so the place may be a folder of several. A server's own folder is read the same way, which gets past a damaged tick or segment.

A purge in a tick beyond the end is named, and not applied. Its condition was meant for later rows, so it could remove one that the old log kept.

**Left.** A bucket has no ticks, so it gives its last snapshot. Ticks that a sequencer's disk still has are not combined with it.

**Tests.** `crates/log/src/tests/salvage.rs` loses each blob in turn, and cuts the ticks at each place. `testing/program/cluster/salvage.rs` starts a cluster from a store that had fallen behind, and a server from a bucket.
