# A backup is a fold

**Problem.** The only backup was to stop every node and copy every folder, and the only restore was onto the same nodes. We want one taken
while the cluster serves, at one commit time, that can start an engine of any shape.

**What to copy.**

| option | for | against |
| --- | --- | --- |
| Dump each table with `SELECT` | outlives a change of format | Loads the workers. Loses receipts and Kafka offsets, so a resent batch would count twice. Rows older than `lateness` could not be loaded again. |
| A fold, and the ticks and segments since | no wait | Ticks keep their indexes, so etcd and the witnesses would have to learn to start in the middle of a log. That is the code we least want to touch. |
| **Wait for the next fold, and copy that** | One list of immutable, checksummed files. Incremental for nothing. | Waits up to ten seconds. |

Checkpoints are left out. They belong to one shape of cluster, and follow from the tables.

**Who copies.** A `BACKUP TO 's3://...'` statement would give every gateway the bucket's keys, and let SQL name a place for the server to
write to. So the command does it, through two plain `GET`s. Each request for a blob renews the pin that cells already use to keep the log,
which lapses in 30 s. Thus no gateway remembers anything, any of them may die, and a command that is killed pins nothing. Receipts are not
covered by pins, so they are fetched first; if one has gone even so, the command moves to a later fold and keeps what it has.

**How a log starts from it.** Every tick names the latest manifest, and every reader starts from that. So restoring is to copy the blobs, write
a manifest whose position is before tick 0, and append an empty tick 0 that names it. No reader had to change. Three things took thought:

- A manifest with no earlier folds means "the log starts empty". It can't list itself, since its name is its checksum. So we write two.
- The position's time becomes the present, not the backup's. Otherwise a subscriber resuming after a time in the lost history would be sent
  only later changes, and would sum them onto rows that no longer exist. Now it gets 410.
- A node that looked at the log before tick 0 would take it for an empty one. So with `restore` in the roster, every node waits for that tick.

**What it costs.** Commit `66e2ed4`, twelve nodes on one machine of 8 cores, under `deltaflow bench --rate 50000 --hold 10000000 --seconds 45`,
with two backups to a folder in mid-run. Two runs each way, so differences of this size may be noise.

| | p99 ms | max ms |
| --- | --- | --- |
| no backup | 102, 93 | 132, 117 |
| with them | 121, 99 | 150, 158 |

The first backup copied 105 to 109 MiB, and the second 5.6. Each took 2 to 10 s, nearly all of it the wait for a fold. `cluster up --restore` was
ready in 14 s, with 11 million scans under 600 views. Nothing larger has been tried.

**How we know that it is right.** For a backup taken under that load, the counts and sums of both big tables equalled the original's as of the
backup's time. And with the load stopped, a restored cluster and the original agreed on all 601 views, row for row, at a time that was a tick of
both. Our first comparisons, at times that were not, showed from 1 to 369 views differing: Marrow's rows expire every few milliseconds.

**Wrong guesses.** We first meant the restored position to come *after* tick 0. But a sequencer learns which manifest is current only by
applying a tick, so it would have published an empty archive with its first one.
