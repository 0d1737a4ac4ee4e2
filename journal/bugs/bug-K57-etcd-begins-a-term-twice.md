# A witness that was vouched for caught up to a shortened log

**Found by** a reading of the fix of K57 (a model).

**How it showed.** In the simulation, 9 seeds of 16 lost committed ticks with one host rolled back. The simulated etcd forgets all that it could, and this was not staged on real processes.

**Cause.** A witness vouched for a term in which it had seen only two members of etcd. The third could begin that term again, with one that was rolled back. The simulated etcd always began a new term when it forgot.

**Fix.** It vouches only for [a term that every member has reached](../a-witness-vouches.md), and only for ticks that were chosen in it.

**Test.** `simulate --mishap=repeated-term`.

**Cost.** If a lost machine's member was etcd's leader, a witness that restarts waits for an operator again.
