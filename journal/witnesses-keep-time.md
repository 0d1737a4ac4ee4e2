# Witnesses keep time

**Problem.** Two wall clocks that leapt ahead expired every row (K3), and with one witness down, a wall clock that stopped held commit time back (K55).
We had argued that neither can be told from a sound run. That holds for wall clocks alone. But each machine has a monotonic clock too, and a wall clock that is set parts from it.

| option | why not |
| --- | --- |
| Follow the earliest of three clocks. | One slow clock would hold commit time back, against the contract. |
| Have the sequencer refuse a leap that one witness denies. | A new or paused sequencer cannot tell a leap from its own absence. |
| Have a witness add its uptime to the last tick's time. | A tick may be a second ahead, and those seconds would add up. |
| Keep a copy from before a leap. | It limits the loss, and does not prevent it. |
| **Each witness carries a confirmed time forward by its monotonic clock.** | Chosen. |

The options were weighed, not measured. Twice a second, a witness compares its clocks with its peers'.

1. If all wall clocks agree, that is the time. A witness that has been silent for a minute is left out, so that a true step needs no operator.
2. If its wall clock agrees with the time that a peer keeps, it takes that. This mends a machine that was suspended.
3. It stays between the times that its two peers keep.
4. Two witnesses that keep no time yet believe their wall clocks, if those agree.

Rules 2 and 3 only copy a kept time, so two wall clocks that run fast cannot pull each other along. A first draft let a new witness keep the earlier of its clock
and its one peer's time. One slow clock then spread through a rolling restart. A second draft took only the peer's time, if that was earlier, and [a frozen machine's spread](bugs/bug-ring-04-frozen-machine-holds-time-back.md). The sequencer's vote is unchanged. The file `clock` carries the time across a restart, as for `serve`, but if it is ahead of the wall clock, only once a peer seconds it.

**What failed.** The first simulation of two wrong clocks ended, as all do, with a blackout, and commit time leapt in 10 runs of 10. That is rule 4, and [it remains](bugs/bug-K3-two-wrong-clocks.md).

**Cost.** Four small calls a second from each witness. One that starts beside a dead peer has no vote for 3 s. If two clocks are corrected and the third stays wrong, commit time waits for the third to be set.
