# Rolling back in place to 0.1.0 sticks if a replica has several processes

**How it showed.** Four workers in replicas of two were restarted in turn with 0.1.0. The first and the third never passed their checks, which said "its replicas are changing size". When the next worker
was restarted all the same, the check passed within three seconds. The view answered after every step.

**Cause.** A worker of 0.1.0 passes its check only if the shard has two replicas of the full size. Workers of two state versions cannot be in one replica, so three of one version and one of the other form no two such replicas.

**Why it has no fix.** The check is the old program's. It would pass only if a new worker claimed a replica with the old one, which that worker would have to confirm. And the claim would be false, since the shard could not lose another worker.
Between later releases a smaller replica counts, as [upgrade-05](bug-upgrade-05-rolling-update-of-one-shard-sticks.md) describes.

**How it ended.** [No release runs beside 0.1.0 any more](../leaving-old-releases-by-a-full-stop.md), so there is no such rollback.
