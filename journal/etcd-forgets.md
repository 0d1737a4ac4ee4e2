# etcd can forget, so it doesn't get the last word

**Problem.** A node may come back with an old or an empty disk, and no acknowledged batch may be lost by it. Raft assumes that
this never happens.

**How we knew.** From the study of substrates that came before any code: one etcd member restarted from an old copy of its disk,
while a second lagged and the third was down. The two elected a leader, and 60 of 624 acknowledged ticks vanished with no error.
When the leader knows better, the old member panics instead. That is safe, but it stays down.

**Options.**

| option | a shortened log | what it costs |
| --- | --- | --- |
| readers remember the highest tick, and stop if the log goes back | noticed, unless they all restarted too | the ticks are still gone |
| a returning member always rejoins as a new one | can't happen while the others have a quorum | after a power cut nobody has a quorum, so nobody can rejoin |
| the same, and with no quorum wait for all three and start the longest log | can't happen | one dead machine keeps the cluster down; we must parse etcd's files; no help with a user's own etcd |
| **rejoin when possible, and copy each tick to two of three witnesses before anyone sees it** | can happen, and is harmless | a second sync for every tick |

We measured only the last. Over 1,000 appends to three real members (3.4.23) and three witnesses, on one disk of a 32-core machine
with a load average of 100:

| an append is done when | p50 ms | p99 ms | worst ms |
| --- | --- | --- | --- |
| etcd has answered | 2.2 | 13.4 | 20.4 |
| two witnesses have synced it too | 3.5 | 17.1 | 32.2 |

**Choice.** The last: 1.3 ms, in a tick of 25.

- **Witnesses don't run a consensus.** etcd offers them one tick for each index, and they keep the first that they are offered. Two
  ticks can meet at one index only after etcd has forgotten, and then at most one of them can have two witnesses. The third is corrected.
- **Readers never talk to etcd.** They ask all three witnesses for the next tick, and take the first two answers that agree. That is
  a stateless long poll, with no watch to resume and nothing to fail over. The quorum read behind promise 3 is the larger of two heads.
- **A witness can forget too.** After every start it takes no offer, and its head doesn't count, until it has all that two of three
  sources have: its two peers, and etcd. Asking both peers would be enough for safety, but then a cluster that lost power could not
  resume with one store dead. (That was unsound, and a witness [now asks both](bugs/bug-commit-01-a-machine-forgets.md).)
- **A shortened etcd is not refilled.** We meant to copy the missing ticks back. But nobody reads them there except a witness that has
  lost its disk, which would be a second bad disk. So the sequencer checks that the tick before its own stands, logs an error, and
  moves etcd's head past the gap. As a result nothing in etcd is irreplaceable, and `--refound` is safe.
- **A member rejoins as a new one on every start**, if the others have a quorum, since it can't tell a good disk from an old one.
  Then it `exec`s etcd. Supervising etcd as a child would have let a pause or a kill of the node miss the process that matters.

**A smaller choice.** We use etcd's JSON gateway. The gRPC client needs `protoc` in order to build, and we need three calls on keys and three on members.
There is no watch, and the hedged swap is the same request sent to the next member every 50 ms.

**How it is tested.** `etcd_may_forget` stages the finding on a real cluster under load, with every sequencer and worker restarted
so that none remembers, and fails unless etcd really did forget. `an_old_disk_and_a_lagging_peer_cannot_shorten_the_log` adds a stale
sequencer that wins a forgotten index.

**Look again** if a ledger grows large. It is held in memory, which suits the few minutes of ticks that the log keeps.
