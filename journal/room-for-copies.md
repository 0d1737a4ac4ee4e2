# Room for copies

**The problem.** A table's next version, an index and a backfill all copy rows that the workers already have, so holding back input does not slow them.
On a full disk the copy stayed in memory: over three times a budget of 512 MiB for a shorter retention, and again at every start.

| option | verdict |
| --- | --- |
| Refuse every copy that has no room. | A shorter retention is the cure for a full disk, and a disk can fill after the check. |
| Let a table take a purge's deletes in parts. | Not built. The deletes and the undo log would still be a second copy until they merged. |
| Change the retention of a running table in place. | Not built. The layout of its state and every plan above it depend on the retention. |
| Refuse what adds, reload what takes away, and make every backfill wait. | Chosen. |

**A reload** begins a new build, as `PURGE REBUILD` does. The replay gives the table from the start the definition that it has at the reload, and leaves out the rows
that have expired or been purged by then. The views that read the table get new ids, so nobody sees it early. The gateway adds a reload when the copy has no room.
The workers commit one when all the replicas of a shard wait for room for a copy. Old checkpoints are deleted first if they are in the way.

**Admission is an estimate, and holds no disk.** A copy is taken to be as large as its table, and copies under way count. The workers' figures are up to two seconds old,
and a source's new columns bypass it. The waiting and the reload cover those cases.

**What the seeded test then found**, with a budget of 256 MiB and a kill at 384:

- A replay took rows however full the process was. It now waits, and may use most of the disk's reserve, since a restart gives up room that the rows had.
- The server still died after each reload. We guessed merges, which hold their output beside their input, and made large ones wait for room. That was not the cause, but it stays.
- The cause was eviction. It gave up after three unwritable pages, so a scan kept all that it read. With that fixed, the four failing runs peaked at 210 to 217 MiB.
- Two alterations in a row left the version between them waiting, and nothing owned that. Every version now counts as its table's.

**A checkpoint holds what was dropped** until the next one is saved, which a full disk prevents. So it is deleted if that makes room for the next.
At first 16 MiB of dead state sufficed, which [cost a server its only checkpoint](bugs/bug-brim-04-full-disk-costs-the-checkpoint.md) for nothing.

**Costs.** A reload pauses every view for as long as a rebuild takes. Large merges wait while they have no room, so reads search more runs. Speed was not measured.
