# Trying to break the derived nodes, shared chains, walks and shortlists

**Problem.** These were all new at once, and each had only its own tests. We read each for what it assumes, and built a case against the assumptions that looked weakest.

## What broke

- [A shared chain lost a join](bugs/bug-found-860-a-shared-chain-lost-a-join.md), which gave wrong answers. It takes several like queries, so a fuzzer is unlikely to meet it.
- [A divisor that is rounded to zero](bugs/bug-found-861-a-divisor-rounded-to-zero.md) had no guard.
- [Short frames stored their expiries](bugs/bug-found-862-short-frames-stored-expiries.md).

## What held when it was run

- 48 listed queries in the oracle: buckets of a second, ties, empty frames, null keys and windows over windows, above streams, updated tables, temporal filters and outer joins.
- 93 stars with left joins, further conditions, computed dimensions and filters that can fail. We did not check which of these queries got a derived node or a chain.
- Three runs of the differential fuzzer, with 4 or 5 workers, 653 views, 15 faults and 3 rescalings. DuckDB agreed with all 6,164 reads. None had shards.

Two runs of the random oracle, on seeds 910000..910400 and 920000..920040, reached their time limits on an overloaded machine with no verdict. The first 12 seeds of the second run then passed by themselves.

## What held by reading only

| suspicion | why it is harmless |
| --- | --- |
| The tally gets a retraction before its addition. | The input queue sets a time's retractions aside. |
| A lookup by bucket finds stale or negative rows of other groups. | They are the same before and after, and cancel. |
| A zone shifts the buckets. | Truncating in a zone is another function, and gets no buckets. |
| A gate releases a retraction after its row has expired from a short frame's state. | Nothing reads the node yet, and its content is computed from the state. |
| Heavy keys are misplaced by rescaling. | A derived node then starts with no state. |
| A shortlist retracts an expired winner early, and is then dropped. | The stored top-k ignores a retraction that comes alone. |
| A join takes a third of the workers for all of them. | Its routes compare the assigned workers too. |

## Left as it is

- A tally is counted only as changes come. Over a source that falls idle, an unfinished one keeps its snapshot's runs alive.
- A derived node with no state stores all of a huge key's rows at that key's first change, within one time.
- Whether a partial sum overflows depends on how rows are divided. That was so before, and takes sums near 2^63.
