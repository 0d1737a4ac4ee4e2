# Leases on shadow views

**Problem.** Only a guard in the statement's gateway dropped its shadow views. Testers left them running for good with an early hang-up, an outage of the log and a restore, and the manual admitted a dead gateway.

| option | verdict |
| --- | --- |
| Make the guard earlier, and let it retry. | It mends two of the four cases. |
| Record the gateway, and drop its shadow views when it starts again. | A gateway may never start again. |
| Have every reader of the log drop them at a deadline, with no edit. | Replicas plan only at ticks that carry a change, so all of them would need a second path. |
| A lease in the catalog, which any gateway ends once it has lapsed. | **Chosen.** |

The lease lasts 10 s of the log's running time, so an outage ends none. It is renewed every 2 s by an edit that keeps the catalog's version, and that replicas do not plan for.
A lease that lapses under a living statement counts as one of its three builds. After those it commits with whichever shadow views are left. From the second on, a view of one row keeps the table's copy alive.

A shadow view is also in nobody's way now. Dropping or replacing what it reads drops it, and nothing lasting may read it or rename it.

## When a plain purge rebuilds

The gateway used to choose a rebuild whenever it heard no replica. Never choosing one would break the documented cure for a poisoned log, and asking the other gateways fails if all are cut off alike.
So each tick says how many shards have a replica that keeps up, which the sequencer knows from flow control. A rebuild needs 15 ticks in a row that lack one.

## Costs

A tick is a few bytes longer. A statement with shadow views writes a small segment every 2 s. A purge with no working replica takes about 1.5 s longer. None of this was measured on the main job.
