# Erasing purged values

**Problem.** A search of the files after a `PURGE` found its values in six places, most of them for good.

| place | what is done | what else was considered |
| --- | --- | --- |
| The condition, in every manifest and backup. | Files get a catalog without conditions. A replay reads those of rebuilds from their ticks. | Forgetting one once the log has passed it doubles the time, and leaves it in the next backups. |
| Dead pieces of a checkpoint's data files. | Every sixth save punches out all that no manifest names, to the byte. That begins with a log's first purge. | Reusing no file writes all state again for each purge. Timing the erasure by the purge misses what dies later, such as exchange messages. |
| A spare's last checkpoints. | It deletes them after 15 s beside two sound replicas, or two minutes beside one. | Only the first process's part says which build it is of. |
| Coded slabs and their keys, after `IN PLACE`. | Every id is retired, and one slab after another is decoded, merged with its retractions and coded again. Keys are stored twice meanwhile. | Coding only the retractions leaves their keys, and ids are positions, so no key can be taken out alone. Decoding all slabs at once can triple the state. |
| Freed blocks of scratch files. | They are punched out every 30 s. | |
| Runs, key tables' images and views' bases, after `IN PLACE`. | Each that depends on the table is merged or copied once, at about 20 MB a second on each worker. A start within a day does so again. | Copying the table later would end its views' history, which `IN PLACE` promises to keep. |
| A lone server's copies from before an outage. | The copy is a log, so it gets the purge and runs for 100 s by its own clock. | Deleting it could lose the only rows that a wrong clock has expired. |

**Trial.** Sixteen tables of six kinds, with up to 110,000 rows and three views and an index each, were purged of one secret each under 256 MiB, in `serve` and on two shards. Every file was then searched every 30 s. With all of the above, `serve` had none of them after 114 s. The two shards ran only before the views' bases were mended, and then had the same five left as `serve`.

**A wrong guess.** We took a view's base to be made afresh within five minutes. Five secrets were still in checkpoints after eight, since the base of a large view keeps its oldest run.

## What is left

- A gateway's copy of a large view is not merged after `IN PLACE`. It is in scratch files, which have no name and end with the process.
- A copy from before an upgrade is not touched, since the earlier release could then not read it.
- The table keeps a 128-bit digest of the last condition.

## Costs

After `IN PLACE`, state that is kept in runs by age becomes one run, so lookups may read more from disk until its keys have aged again. Nothing was measured on the main job.
