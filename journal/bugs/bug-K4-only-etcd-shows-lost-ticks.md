# The log went on in silence although etcd showed that it had lost ticks

**This bug is fixed as far as it can be.**

**Found by** a reading of the code (a model).

**How it showed.** The witnesses had old disks, and etcd had trimmed the ticks that they lacked. Unless a worker's checkpoint gave it away, a sequencer began another history.

**Cause.** It took any head in etcd that was beyond the witnesses' for a damaged number.

**Fix.** It reads etcd's last two ticks. If they are chained, the first has stood, so the witnesses stop, as [for any other proof](bug-disks-04-two-histories-spliced.md).

**Test.** `the_witnesses_stop_if_only_etcd_shows_that_they_have_lost_ticks` in the target `quorum`.

**What no fix can reach.** A cluster must confirm rows with one store down, so it has rows that only two disks hold. If no witness, etcd member, checkpoint or running node recalls their ticks, every byte is as in a cluster that never had them. `entry-04` shows that.
