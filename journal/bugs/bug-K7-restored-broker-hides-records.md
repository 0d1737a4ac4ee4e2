# A restored broker can hide records from a source

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** By reading: the source goes on from its offset, though the records before that are now others.

**Cause.** The only evidence is the last record that was read, and compaction or retention may rightly have removed it.

**Attempt.** Leader epochs were tried on a real broker, which was stopped and copied after two records. The original gave offsets 2 and 3 the epoch 2. The restored copy gave its own offsets 2 to 5 the epoch 2 as well,
since the controller's metadata went back with it. So the id, the offsets and the epochs all agree. Epochs might differ for a copy of a running broker, which was not tried.

**Fix.** The offsets keep the latest timestamp among all the records that were read. If the last record is gone, the source reads the nearest that are left before it, and stops if one has a later timestamp. No wrong clock can cause that.

**Left.** If retention has removed every record before the offset, a restored broker is the same as one that was only cleaned, so no fix is possible. Nor are new records seen whose timestamps are no later than the old ones.

**Test.** `a_source_stops_if_a_compacted_topic_has_a_record_that_it_never_read_before_its_last` in `testing/program/cluster/kafka/sources.rs`. It fails on release 0.4.0. `testing/known_issues/limits/entry-07-restored-broker-hides-trimmed-records.py` is expected to fail.
