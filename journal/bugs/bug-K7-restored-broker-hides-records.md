# A restored broker can hide records from a source

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** By reading: the source goes on from its offset, though the records before that are now others.

**Cause.** The only evidence is the last record that was read, and compaction or retention may rightly have removed it.

**Attempt.** Leader epochs were tried on a real broker, which was stopped and copied after two records. The original gave offsets 2 and 3 the epoch 2. The restored copy gave its own offsets 2 to 5 the epoch 2 as well,
since the controller's metadata went back with it. So the id, the offsets and the epochs all agree. Epochs might differ for a copy of a running broker, which was not tried. Timestamps are the producer's, and a wrong clock would stop a healthy source for good.

**Test.** The cases that can be seen are in `testing/program/cluster/kafka/sources.rs`.
