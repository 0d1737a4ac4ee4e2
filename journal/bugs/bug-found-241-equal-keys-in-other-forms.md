# A keyed sink deleted a row whose key had changed to an equal value

**How it showed.** The keys of 60 rows went from `1 day` to `24 hours` and so on. A consumer that compared them as
intervals, and read the topic's eight partitions, ended with 34 rows.

**Cause.** The fix of [connectors-11](bug-connectors-11-key-in-other-bytes.md) gave one form only to numerics. The two
forms of an `interval`, a `jsonb`, a `bpchar` or an array went to different partitions, so the tombstone could be read
last.

**Fix.** All these are written in one form in a key, once the cluster's version is 2. The check for keys that an earlier
sink wrote in other bytes can now read arrays, and `jsonb` in Avro.

**Test.** `equal_values_that_are_written_differently_are_one_key` in `testing/program/cluster/kafka/formats.rs`.

**Cost.** A key of `1 mon` is written as `30 days`, though the record's value keeps its form. A topic of several
partitions in which 0.1.0 wrote a key in another form must be replaced. A view that has two rows with equal keys stops
its sink.
