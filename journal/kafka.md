# Each Kafka record must count once, and each change be delivered once

**Problem.** A source or a sink can die, pause or be doubled between any two steps, and a sink can be away for longer than the minute
of changes that a view keeps. Nothing may be added to the path of an ordinary batch.

## Where a source's offsets live

| option | why not |
| --- | --- |
| Kafka's consumer groups | They are not atomic with our rows: a kill between the two commits doubles a batch. |
| A producer and a sequence, as for HTTP | Receipts can't be read back, and are forgotten after a week. Two instances also cut the topic into different batches. |
| A table of offsets, written with the rows | Finding one's place, and every standby's look at the lease, would be a query on the workers. A user could change it. |
| **A register in the log, swapped with the rows** | It costs one byte in a batch's header and one in a tick when there is none. |

The register is a *bookmark* (`crates/log/src/connector_record.rs`). It is repeated in the tick, so every gateway has it in its `Position` without
fetching anything, and it is saved with the fold's position like the catalog.

**Late rows.** Lateness is judged as a segment is packed, and again if that segment expires. We first meant to judge in the source, commit
all or nothing, and judge again on a refusal. But a backlog that is just `lateness` old has rows crossing the cutoff during every attempt,
and might never commit. So the request carries a function that turns whichever rows are late into rows of the other table.

**The lease is a second bookmark.** We first meant the offsets' own commits to be the heartbeat. A backlog's commit can queue for longer than any
sensible term, though, and then gateways would take the source from each other without one ever committing.

**One commit at a time.** A record that just misses a commit waits for the next, about a tick more than a batch over HTTP does. Overlapping commits would
need each to name its parent's content and not only its number, or one instance's could follow another's. We did not build that: one at a time carries
731,000 records a second ([the figures](measurements.md#kafka)). Look again if freshness through Kafka must match that through HTTP.

## Where a sink's position lives

It must move atomically with the records, so it is in Kafka: either in a group's offsets, which expire after a week and outlive a deleted
topic, or in the topic itself. Consumers want completed times in the topic anyway, so the last mark is the position and there is no other.

## A sink that was away for over a minute

| option | what it costs |
| --- | --- |
| Pin the view's history | Unbounded memory in every cell and gateway, for as long as somebody else's system is down. |
| Keep the delivered content in the sink's memory | Lost if the gateway restarts during the outage, so a second way is needed anyway. |
| Write every change to an outbox table first | Keeps every intermediate time, but sends each change through our log as well as Kafka's, always. |
| Always send the whole content again | Every consumer must handle a reset, and sees rows twice. |
| **Read the topic back, and send the difference** | Nothing until it happens, then one pass over the topic. Intermediate times are merged. |

Each mark has an additive checksum of the view's content, as text. That one number says whether retention has eaten part of the topic (then a
reset is unavoidable), and whether a mark belongs to this view at all. So a replaced view, a sink made again and a restored backup need no code of
their own. Look again if somebody needs every intermediate time through long outages: that takes the outbox.

## The position of a sink of upserts or change events

Other people's consumers read these topics, and they may be compacted, so they can hold no marks.

| option | why not |
| --- | --- |
| Marks in a second topic | The user must create it, and it cannot tell when a broker has lost the commit marker of only some partitions. |
| A group's offsets, sent with the transaction | They have the same fault, and they expire. |
| No position: read the topic back at every start | Each failover would take a pass over the topic, and would merge the changes made meanwhile. |
| **A running checksum of the partition in a header of every record** | It costs about 70 bytes a record before compression. |

The last records' checksums add up to that of the view at some time only if every partition has exactly the changes up to that time. So a
partial commit, another view and a recreated topic all show as a mismatch, and are all repaired by reading the topic back.

## Avro

A source turns Avro into JSON and decodes that, so there is still one path that matches columns, checks values and reads change events. The
reader is our own, because a record from outside must not be able to exhaust the stack or the memory: an array of nulls takes ten bytes
whatever its length, and a recursive schema nests without limit. It writes JSON as it reads, under one limit on the output and one on the depth. We did not measure a library against it.

## The client library

`rdkafka`, over librdkafka: we need transactions, `read_committed`, SCRAM and all four codecs. It is C, and links the system's OpenSSL. Two things in it
would have hurt: its `flush` sleeps 100 ms at a time, which would have been every transaction's latency, and its error for a bad setting quotes the value.

## Credentials

Passwords in the catalog would be in every segment, manifest, checkpoint and backup. SQL names a secret instead, and the gateways' environment holds it.
The cost is a rolling restart of the gateways to add one.
