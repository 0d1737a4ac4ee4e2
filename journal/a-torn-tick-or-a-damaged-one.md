# Telling a torn tick from a damaged one

**Problem.** After a crash, a half-written last tick must be dropped, while damage to an acknowledged one must be reported.
A checksum fails the same way for both, and a file cut at a record's edge fails no checksum at all.

**Options.**

| option | syncs a tick | what it misses |
| --- | --- | --- |
| drop everything from the first bad record | 1 | any damage, silently |
| also refuse if a good record follows | 1 | damage to the last record or to a length; a cut or lost file |
| sync a count of ticks after each | 2 | nothing |
| write that count, but leave it to the kernel to sync | 1 | what the second misses, in the last seconds before a power loss |

**Choice.** The last, with the second as well. The count is written after the tick's sync and before anyone hears of the
tick, so it is never too high, and after `kill -9` it is exact. To fool it takes a loss of power and damage at once, which is
not worth a second sync on the way to every acknowledgement. The tests tear a tick at every byte, and flip or cut an
acknowledged file at every byte. We later [took the third option](bugs/bug-found-153-damaged-last-ticks.md) after all.

At a start the last file is written again and synced. A process that was killed may have left a whole tick that never
reached the disk, and we are about to act on it.
