# Rehearsing the whole day

`bench/scripts/whole_day.py` ran Marrow's 600 views on separate virtual machines, with barcodes and a history that expires at 400,000 scans a second.

## Compaction never finished

**Problem.** In a first load of 240 million scans, the stores' disks went on growing by 200 MB a second after the load had ended. Three minutes in, no snapshot had been published, and
the compaction lease was in its sixth epoch.

**Cause.** Only the holder's own ticks renewed the lease. Compaction kept its sequencer busy, a tick came late, and the standby took the lead. Three seconds later it took the lease too, threw
the unfinished snapshot away, and became the busy one. Each loss doubled the lease, so one would have lasted in the end, but publishing a snapshot reset that. A new holder must also read
all of `manifests` to [build its filters](upserts-in-no-order.md).

| option | what it costs |
| --- | --- |
| A longer lease | A dead holder stops compaction for that long, and a sequencer that loses the lead still loses its work. |
| The holder takes the lead back to renew | The busy sequencer leads, and a holder that cannot hear one gateway delays that gateway's rows again and again. |
| The holder writes one tick, and the lead stays where it was (chosen) | One more tick every 1.5 s. Every sequencer can tell such a tick from the log, so no format changes. |

A tick that publishes a snapshot now leaves the lead alone too. So once a tick has been late, one sequencer leads and the other compacts.
