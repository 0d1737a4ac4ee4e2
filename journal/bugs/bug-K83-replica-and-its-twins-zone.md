# A replica is not formed again in its twin's zone

**Found by** a reading of the manual (a model).

**How it showed.** While a zone was down, a shard with no spares in a third zone had one replica, although spares were idle beside it.

**Cause.** Placement allowed one replica in each zone.

**Fix.** If the only replica has caught up and no other zone could form one, spares in its zone form a *stand-in*. Moving back needed no new mechanism: the zone that returns sees that it has room, and forms a third replica,
and the stand-in was always surplus. It now waits for that third to catch up. Machines without zones get no stand-in, since it would often share its twin's machine.

**What "caught up" means then.** The two count as a whole shard only while no worker of another zone answers. Otherwise a worker that had just returned would pass its check before it had any state, and `cluster status` would say
that the zone with both replicas could be lost.

**Test.** `a_spare_beside_the_other_replica_stands_in_for_a_lost_zone_until_that_is_back`, the stories in `membership_tests.rs`, and the simulation's `--zones`.

**What remains.** The chart's missing commands are features, and the 25 ms beside a paused store are work on speed. A lost zone [can be replaced](bug-follow-18-stores-of-a-lost-zone.md).
