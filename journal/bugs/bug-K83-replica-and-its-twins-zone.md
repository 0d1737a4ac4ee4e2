# A replica is not formed again in its twin's zone

**This bug is open.**

**Found by** a reading of the manual (a model).

**How it showed.** While a zone is down, a shard with no spares in a third zone has one replica.

**Cause.** Placement allows one replica in each zone.

**Test.** The simulation's `--zones`.

**What was weighed.** A second replica in one zone would have to move back later, which placement cannot do. The check says truly that the shard has one replica. Nothing was built, nor for the chart's missing commands. A lost zone [can now be replaced](bug-follow-18-stores-of-a-lost-zone.md).
