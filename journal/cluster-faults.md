# What broke when we first struck the cluster

Four things struck it: the project's own cluster tests, the referee, the fault suite, and a throwaway script that killed up to five of the stores and
etcd members at once (or all twelve nodes), gave one of them an old or an empty disk, and brought them all back together.

## Acknowledged rows were lost to damage, one store at a time

**How we knew.** The fault suite, with seed 150, damaged the same Parquet file on each of the three stores in turn, each while that
store was down, and each only after `cluster up` had returned. The damage was first noticed 21 s later, with no good copy left. The
workers stopped with an error. No answer was wrong, but the rows were gone.

**Cause.** A store that started took its inventory from the names of its files, and was "caught up" once it had every name that its
peers had. Only a read, or the scrub ten minutes later, looked inside. Our own test of damage read the blob before it repaired it, and so passed.

**Fix.** A store reads every file after it starts, and has not caught up until that is done and what it found is mended. It serves
reads and writes meanwhile. The price is that `cluster start` takes as long as reading the disk.

## A third etcd member was stranded

**How we knew.** In the script's 28th round, `cluster up` never returned. One member logged "failed to publish local member" for ever,
while the cluster worked on without it, and so with no member to spare.

**Cause.** All three had started from their disks in the same instant. One disk was old (commit index 816), and its member voted for a
peer that had reached 850. The third had committed 853. Raft never overwrites a committed entry, so the third could not follow the new
leader. This is the case in `journal/etcd-forgets.md`, and it came about by chance with nobody even down. The witnesses did their job:
the sequencer logged "etcd has forgotten ticks 652 to 655", and nothing was lost.

**Wrong guess.** We had thought of a shortened log only as a danger to data, and not as one to the member that remembers.

**Fix.** Members that find no quorum take turns, half a second apart, so the third finds one and joins as a new member. A leader
elected by exactly two has the better log of both. It makes a restart of everything take about 1.4 s in place of 0.6. The same seed then
ran its 150 s, with over 100 starts of each member.

**What remains.** A member that is paused or cut off while the other two forget is stranded all the same, and having become etcd,
our code is no longer there to notice. `cluster up` and `start` restart such a member, which a test checks. On real machines
that is left to whatever runs `deltaflow node --check`.

## A node could not have its port

**How we knew.** The first run with 24 nodes on an 8-core VM failed at once: "cannot listen on 127.0.0.1:29220".

**Cause.** That machine gives outgoing connections ports from 16384 to 32767, and the cluster's lay among them. The first nodes opened
hundreds of connections before the last were listening. Any restart could have lost the same race.

**Fix.** Our outgoing sockets allow their port to be reused, and on one machine every node but the gateways listens on 127.0.0.2, from
which no connection comes. The second also covers etcd's connections, whose sockets we don't make.

## A store took 300 MB to hold nothing

**How we knew.** At 20,000 scans a second the three stores had 982 MB between them, as much as the two workers.

**Cause.** 289 of one store's 310 MB were transparent huge pages. A burst of reads had started 100 threads, and the allocator gives
each thread pages of its own.

**Fix.** Stores and sequencers turn huge pages off. The three stores then took 151 MB at the same rate (on another machine).

## The cluster seemed to be seconds behind

**How we knew.** p99 freshness was 26 s at 20,000 scans a second, with the engine using two cores of 32.

**Wrong guesses.** The disk: a sync took 1.8 ms at the median. Too many worker threads: with 2 in place of 8 it was still 4 s.

**Cause.** Other work on the machine, whose load average was 150. The scheduler's own figures showed each worker thread waiting for a
core for 8.7 s in order to run for 2.6. On a quiet 8-core VM, p99 was 370 ms. What we keep from it is that overload cost only time: no
promise broke.
