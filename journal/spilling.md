# State larger than memory

**Problem.** Eight hours of Marrow is 11.5 billion scans, some 500 GB of state. A backlog touches parcels five hours old, so
cold state must stay reachable by key, while 400,000 live scans a second, whose keys are not in it, must not touch the disk.

**Options.**

| option | what it costs |
| --- | --- |
| the system's swap | a fault for each cache line in turn, and the indexes go too |
| differential's `columnar::spill` | 592 ms for one tick's probes, and nothing is ever dropped again (earlier findings) |
| an embedded key-value store | a second kind of state to share, compact and checkpoint |
| map run files into memory | resident size is up to the kernel, and a lost sector is a signal |
| pages' rows in unnamed files, their indexes in memory (chosen) | about 3 bytes a key stay; a match reads a whole page |

A run goes to disk as it is made, if memory lacks room for 32 of its size. Large runs are the old ones, so no access
counts are needed, and as memory fills the threshold falls by itself. The index is exact, so a key that isn't in a run never
causes a read. A lookup asks for all its pages before it reads the first, so that the reads overlap.

A page is checksummed. If the disk returns something else, the worker fails and the cell restarts from a checkpoint. If
the disk is full, the page stays in memory.

**Left.** A checkpoint writes spilled runs a second time, and a restore reads them all. Letting the two share files would
make a restart independent of the size of the state.
