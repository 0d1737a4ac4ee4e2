# A witness vouches for another

**Problem.** Witness C is down, and A restarts. A's disk may be old, and a tick may have stood on A and C alone. etcd chose that tick, but the member on A's machine
[may have forgotten it too](bugs/bug-commit-01-a-machine-forgets.md). So the cluster waited for an operator after the mere crash of a process.

| option | why not |
| --- | --- |
| Trust B if it never restarted. | B may have been cut off while A and C went on. |
| Mark the ledger's length in the machine's memory. | A virtual machine can be rolled back with its memory. |
| While C is down, have A hold no tick before B has it. | It is a second commit protocol, and adds a round trip to every tick. |
| **Show that etcd has not forgotten.** | Chosen. |

The options were weighed, not measured.

**The argument.** etcd forgets only by electing a leader, which begins a term. While C is silent, B notes each member's term, and afterwards sees A running and caught up.
A then held all that it ever had, and etcd chose every later tick. After its restart, A reads from every member. If the same majority is in the same term, the highest of their heads covers all those ticks.
A catches up to it, as it would if C had been declared lost. Blobs are safe as before: a store denies none until it has heard from all the others.

A member that has missed a term could begin it a second time, together with one that was rolled back. So A also refuses if a member answers that B did not see, unless B saw them all.
That leaves one case, in which etcd has had two leaders in one term, the member that missed it is hidden from A, and the third follows the new leader without having applied its last tick.
It takes a rollback and three separate partitions.

**Where it cannot go on.** If A's whole machine restarts while a zone is down, etcd has an election. That is just what B would see if the machine had been rolled back, and had lost ticks that only C has.
The same holds if B has restarted too. B makes no note while all is well, so A also waits if it went down within a second or two of C.

**Cost.** While a witness is down, the other two each read from every etcd member twice a second.
