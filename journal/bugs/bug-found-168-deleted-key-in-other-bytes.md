# A keyed sink sent a deleted key again in other bytes

**How it showed.** The rows of a view were deleted, the key's type was changed from `int` to `bigint` in Avro, and the
rows came back. A consumer that read the topic from its start had 20 of the 30 rows.

**Cause.** The check of [connectors-11](bug-connectors-11-key-in-other-bytes.md) looked only for a key that is deleted
and added in one difference. An older tombstone may lie in another partition too.

**Fix.** When the sink reads its topic, it encodes the value of each deleted key again. If that gives other bytes, and
the topic has several partitions, it fails before it sends anything.

**Test.** `a_key_that_has_been_deleted_does_not_return_in_other_bytes` in `testing/program/cluster/kafka/formats.rs`.

**Cost.** Each tombstone is decoded when the topic is read. Such a change needs a new topic even if no key would have
returned.
