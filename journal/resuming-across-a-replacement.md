# Resuming across a replacement

**Problem.** `TRUNCATE`, `CREATE OR REPLACE` and a new retention give a view a new id. A connected subscriber was carried across, but one that was reconnecting got 410 (K77).

| option | why not |
| --- | --- |
| Have the workers join the two histories. | The new view may belong to another shard, and has no content between the change and the end of its backfill. Checkpoints and twins would have to agree on that hole. |
| Treat the subscriber as one that had stayed connected. | It would get one difference across up to a minute, and miss without a word each row that came and went. |
| **Keep the old feed at the gateway. Send its changes, the difference, and then the new view's changes.** | Chosen. |

The options were weighed, not measured.

**Limits.** All kept feeds share a 64th of `--memory`, since a `TRUNCATE` may be meant to free room. They do not outlast the gateway, and one whose changes have been bundled is not kept. The answer is still 410 across two replacements,
a suspension, another `lateness`, or a change that came with rows. It must be 410 across a purge of a table that it read, or for a role that had no grant then, since the difference would show the old rows.
Nothing is kept for a day after a purge in place.

**Cost.** That memory for 70 s, and one comparison at each tick.
