# A replica is not formed again in its twin's zone

**This bug is open.**

**Found by** a reading of the manual (a model).

**How it showed.** While a zone is down, a shard with no spares in a third zone has one replica.

**Cause.** Placement allows one replica in each zone.

**Test.** The simulation's `--zones`, and `entry-83`, which is expected to fail.

**What was weighed.** A second replica in one zone would have to move back later, which placement cannot do. The check says truly that the shard has one replica. That and the chart's missing commands are features, and the 25 ms beside a paused store are work on speed. A lost zone [can now be replaced](bug-follow-18-stores-of-a-lost-zone.md).
