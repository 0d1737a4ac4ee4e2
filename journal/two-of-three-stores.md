# Two of three stores, by counting copies

**Problem.** A segment must survive the loss of any one disk before it is acknowledged, and one slow or frozen store must not be felt.

**How we knew.** The study of substrates timed the worst stall with one node killed or paused: NATS 8.7 s, Kafka 1.4 s, Garage 1.1 s
(or acknowledged objects lost, when hedged), and three plain blob servers with a client that waits for two, 82 ms. So the write is
ours, and with it the repair.

**What makes it small.** A blob's name ends in the checksum of its bytes. Copies can't disagree, a write can be repeated or hedged
freely, and anyone can check a copy. There are no versions to reconcile. Three questions remain.

| question | option | what it costs |
| --- | --- | --- |
| where does a blob go? | any three living stores, recorded in the tick | a location in every tick and manifest; "no such blob" needs an answer from all stores but one |
| | **three stores picked by its name** | a blob has only two copies while one of its homes is down; the list of stores is fixed |
| who repairs? | the sequencer, from the ticks | a second job for it, and stores that can't tell when they have caught up |
| | **each store fetches what its peers list and it lacks** | a listing every 10 s, served from memory |
| what of a store that missed a deletion? | tombstones | they must outlive the oldest disk that might return, which has no bound |
| | **let it spread the blob again** | space, until the log's next sweep lists and deletes it once more |

These were weighed, not measured. The choices are in bold.

**"I don't have it" is the dangerous answer.** A blob on stores A and B is denied by two if A is emptied and C never had it, and the
log would call that damage and stop. So after a start, or after finding one of its files gone, a store answers "still catching up" until
it has copied its share from *every* other store. It takes new writes at once, since those are as durable as any. A store can still lose
its disk and catch up between the two confirmations of one write, so the writer asks both again: [the simulation found that](simulating-the-log.md).

**Measured.** Twelve isolated nodes, 2,000 scans a second into two of Marrow's views, on a 32-core machine with a load average of 110 to 145.

| a store comes back | blobs copied | seconds until caught up |
| --- | --- | --- |
| after 3 s down | 132 to 335 | 0.2 to 0.5 |
| with an old disk | 1,295 to 5,221 | 1.3 to 4.3 |
| empty | 1,988 and 10,714 | 2.1 and 6.8 |

The worst freshness around any of that run's eight faults on stores was 366 ms.

**Wrong guess.** Two of those faults took 40 s from end to end, and we blamed the repair's two syncs for each blob. The stores' logs
showed the figures above. The rest passed before the store was even started, while the referee was deleting and copying its folder.

**Look again** when stores must be added to a running cluster. Names are spread by rendezvous hashing, so that would move only a fair
share, but reads would have to try the old homes too while it moved.
