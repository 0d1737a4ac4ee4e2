# Holding rows while there is room

**Problem.** The log kept a sink's expired rows for one retention, or an hour. A sink that was away for longer lost final windows, however empty the disks were (K9). The timer stood in for a question that nobody asked: is there room?

**Options.**

| option | what speaks against it |
| --- | --- |
| No limit, as for an archive | A forgotten sink ends all input. |
| Give the rows up when a write is refused | Files go about 90 s after the decision, and input is refused meanwhile. A replica on the same disk suspends views before that. |
| Give them up when a share of the disk is left | A large disk that others have filled to 95% has ample room, and would lose windows at once. |
| Give up just enough each time | The disk stays nearly full for good, and the sink stops all the same. |
| Give them up when the disk is short by a measure of what is held, and only if that ends the shortage | It needs a new question to the stores. |

**Choice.** The last. At each snapshot the compactor adds up the files that only the oldest hold keeps, then the two oldest, and so on, and asks the stores whether they need that room. Usually no file is held, and nothing is asked.
A disk needs it if it is below one of two marks and would then be above it. One is where rows are refused. The other adds a second reserve and a sixteenth of what is held, which scales with the rate of input without measuring it.
So a disk that something else has filled costs no sink its windows in vain.

The answer is published with the snapshot, as a time. Each hold that is no later lapses at that tick, for every reader alike, and only later snapshots drop its rows. So a sink always knows what it lacks. No other hold lapses until those files have
had time to go. In a cluster one short store is not enough, since writes go on without it, and windows cannot be replaced.

**Tried on small disks.** A cluster with 2 GB for all its nodes took 0.8 MB a second for nine minutes under a paused sink, with a retention of 16 s. It gave up 356 MiB, refused no input, and the sink named its windows.
The same run of one process gave up nothing at first, because a wrapper around its folder did not pass the question on. Mended, on a disk of 330 MiB, it gave up 187 MiB and refused 5 batches of 400 before the room was free, since what was held had piled up in only five minutes.
A sink that had never written would have gone on in silence. It now stops too, and its run refused nothing. The machine was very busy, and each was run once.

**The sum was wrong at first.** It used the files' sizes before compression. With 20 MiB held and 4 MiB free, the log gave up "41 MiB", and the disk still took no input. Rows that compress tenfold would have been given up
with over half their size still free. The manifest now records what each file takes. Files of release 0.4.0 still count for their size before compression, until they expire.

`holds_on_full_disk.py` fills a real disk under a sink that has written and one that has not. If another program takes the very last byte, no snapshot can be published, and the rows stay until it gives some back.

**Archives do not give way.** Their hold and a sink's now meet in one rule with no timer, but only a sink's lapses. An archive promises every window however long it is away, and has no way to go on without some.
Its disks can still fill until it is resumed or dropped.

**Holds of release 0.4.0** have a time at which they lapse. One that has passed stays so, since its rows are gone. Any other loses its limit at the next tick.

**Cost.** Expired rows stay on disk for longer than their retention, and a table takes no new constraint for as long as its sink is behind. Neither the question nor the sum is measured. Both come at most once in 10 s.
