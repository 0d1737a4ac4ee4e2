# A keyed sink deleted a row whose key was written in other bytes

**How it showed.** When a key's type changed from `int` to `bigint` in Avro, a consumer ended with no rows. It lost one
when a key went from 1.0 to 1.00.

**Cause.** Keys are compared as bytes. The tombstone of the old bytes followed the row of the new, perhaps on another
partition.

**Fix.** Deletes come first. A numeric of no declared scale is written in a key without trailing zeros, once the
cluster's version is 2. A sink whose difference would delete a key and add it in other bytes fails before it sends
anything, unless the topic has one partition, because no order holds across partitions.

**Test.** `a_key_that_is_written_in_other_bytes_is_not_deleted` in `testing/program/cluster/kafka/formats.rs`.

Equal intervals or `jsonb` values that are written differently became one key with
[found-241](bug-found-241-equal-keys-in-other-forms.md).

**Cost.** Such a change needs a new topic. So does a topic of several partitions in which 0.1.0 wrote such numeric keys
with trailing zeros.
