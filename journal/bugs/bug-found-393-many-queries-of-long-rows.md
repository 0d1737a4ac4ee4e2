# Several queries of long rows overran a worker's budget together

**How it showed.** Eight copies of the statement of [access-19](bug-access-19-write-gathered-before-its-size-is-checked.md) were added to the fault `hostile-tokens`, and were not answered within its 30 s.
Alone in a cluster with `--memory 1GiB`, they were refused after 26 to 49 s, and a worker took 1,300 to 1,800 MiB. The gateway stayed at 553 MiB.

**Cause.** The dataflow keeps an answer in blocks that spill to disk. But to send it, a worker unpacked it, joined it into one chunk and packed that again, and the gateway unpacked it whole.
Nothing counted those copies. One answer of 240 MB took a worker to 600 MiB, which overran a small budget by itself.

**Fix.** A worker responds with a ticket if the answer has over 1 MiB. The gateway fetches the blocks as a stream, and stores them as it does those of a large view (`crates/cluster/src/large_answers.rs`).
If a row is missing at the end, it asks the other replica. The eight statements now take a worker to 188 MiB, and the gateway to 297 MiB.

Sending one answer at a time would have needed no new message. But a single answer would still not have fitted in 512 MiB, or beside a full cache, and the gateway would still have held them all.

**Tests.** `an_answer_that_would_fill_the_memory_is_never_held_whole` in `testing/program/cluster/main.rs`, and `a_large_answer_reaches_a_gateway_in_blocks_and_is_never_cut_short` in `crates/cluster/src/tests/failover.rs`.
The case is not in `hostile-tokens`. Merely computing its 2 GB of rows takes a development build a minute on a busy machine, and that fault allows 30 s.

**Cost.** The protocol has one more request and two more responses. They are used from cluster version 2 on, so answers are sent whole until an upgrade has been finalized.
A large answer takes a connection of its own, and may take disk on the gateway. One that is never fetched is kept for 30 s.

**Review.** Fifty statements with large answers gave the same results as `serve`, both in one shard and in three with a root shard and TLS. They had 18 columns of different types, nulls, copies, errors,
sizes around 1 MiB, sorting, cursors, `COPY`, writes and transactions. The answer was also right when its worker was paused or killed in mid-stream, and throughout an upgrade from 0.1.0.
The limit of 256 MiB holds, and cancelled queries took no more of a worker's disk than before.

There is one more cost. A gateway whose disk is full has only a quarter of its budget for blocks, and sorting takes a second copy. Under 256 MiB it sent 40 MB unsorted and 15 MB sorted, but refused 40 MB sorted.
The refusal has status 429 and says to try another node, and the gateway stays ready.
