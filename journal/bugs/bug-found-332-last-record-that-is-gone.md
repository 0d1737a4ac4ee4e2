# A source skipped records of a restored partition if its last offset had no record any more

**How it showed.** A partition was restored from a copy, and an aborted transaction then took the offset of the last record
that the source had read. The source went on, and was `running`.

**Cause.** The fix of [found-240](bug-found-240-restored-partition-that-grew.md) took a missing record to have been removed
by retention or compaction.

**Fix.** If a later record comes first, the source asks whether the topic is compacted, and where the partition begins. If
neither explains the missing record, it stops and records that.

Where one does, no reader can tell: a healthy partition that has been compacted or trimmed answers every request in the same
way. The source also goes on if it may not see the topic's settings.

**Test.** `a_source_stops_if_its_last_record_is_gone_from_a_topic_that_is_not_compacted` in
`testing/program/cluster/kafka/sources.rs`.

**Cost.** One more short connection when a last record is missing. A source stops needlessly if compaction removed that
record and was then turned off.

**Review.** A second reader tried to make a healthy source stop, on a plain, a compacted and a trimmed topic whose transactions
were committed and aborted in turn, with pauses and kills of the broker. No source stopped for good. After one kill the
broker itself gave an aborted record as committed, to an independent consumer too.
