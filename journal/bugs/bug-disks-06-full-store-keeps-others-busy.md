# A full store had the others send it the log over and over

**Found by** the tester of the disks (a model).

**How it showed.** They read 9 to 11 GB in 15 s, for a log of 450 MB.

**Cause.** Each repair fetched every blob before it found no room, and the next began after 200 ms.

**Fix.** After a failed write, one blob at a time is tried, up to 5 s apart, however often a check asks for a repair. The same run now reads 30 MB. Failed repairs also back off, and a deletion that the disk failed is repeated with the next.

**Test.** `testing/simulation/src/mishaps.rs`.
