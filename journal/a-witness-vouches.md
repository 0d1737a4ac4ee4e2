# A witness vouches for etcd

**Problem.** Witness C is down, and A restarts. A's disk may be old, and a tick may have stood on A and C alone. etcd chose that tick, but the member on A's machine
[may have forgotten it too](bugs/bug-commit-01-a-machine-forgets.md). So the cluster waited for an operator after the mere crash of a process.

| option | why not |
| --- | --- |
| Trust B if it never restarted. | B may have been cut off while A and C went on. |
| Mark the ledger's length in the machine's memory. | A virtual machine can be rolled back with its memory. |
| While C is down, have A hold no tick before B has it. | It is a second commit protocol, and adds a round trip to every tick. |
| Show that most of etcd's members are still in the same term. | Built first, and [it lost ticks](bugs/bug-K57-etcd-begins-a-term-twice.md). |
| Write a random value in that term, and read it back from the leader. | Two leaders of one term can mix their logs in a follower, so the value proves nothing. |
| **Show that etcd is still in a term that every member had reached.** | Chosen. |

The options were weighed, not measured.

**The argument.** etcd forgets only by electing a leader. Once every member has synced an entry of term T, no other can be elected in T: a candidate for T has no such entry,
and only the one member that was rolled back would vote for it. So if a majority still answers in T, its leader has never restarted, and has every tick that was chosen in T.

B notes such a term, and then the witnesses' head H. A tick is proposed only once the one before it stands, so no tick beyond H was chosen before T. If B holds a tick beyond H, then all that it lacks
was chosen in T. A copies B's ticks and then etcd's, as it would if C had been declared lost. Blobs are safe as before: a store denies none until it has heard from all the others.

The note says nothing about A. So B makes it while all is well, and A takes it over, in case B restarts next.

**Wrong choice.** We first accepted a term that begins twice as too unlikely, since it takes several partitions. But it takes only one bad disk, which a cluster must survive.

**Where it cannot go on.** If etcd has had an election while one member is down, the cluster waits. That includes a lost machine whose member was the leader, and A's whole machine restarting while a zone is down.
B would see just the same if A's machine had been rolled back, and had lost ticks that only C has. It also waits if A and B restart together.

**Cost.** Each witness reads from every etcd member once a second.
