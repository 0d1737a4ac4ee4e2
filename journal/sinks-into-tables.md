# A status must outlive its scans

**Problem.** A parcel's status left its view when its last scan expired, and only sealed windows could be archived. Users needed a program of their own to keep it.

**Choice.** A sink that follows the view's feed, and commits rows with its offset as an archive does, under the same fence on the view's id. If it ignores deletes, it has the hold on expired rows that sinks of final windows have.
The options below were weighed by reading the code, and were not timed.

**What a sink has missed.** This is now [the last resort](what-a-sink-has-missed.md). The log's files do not say when a row arrived, so history cannot be replayed. The sink loads all rows that are held, starts the view at its offset, and moves only the clock.
That is exact for a latest row or a priced line. To ignore expiry, as an archive's recomputation does, would miss a view that goes by `now()`.
The work is skipped when no row can have come and gone, or every purge of a large table would have one gateway read all of it. Only a `lateness` can show that, and [a guess lost rows](bugs/bug-facts-01-short-absence-misses-a-row.md).

**Telling a purged row from an expired one** was the hard part, since both are a retraction.

| option | why not |
| --- | --- |
| Delete what the view loses across the purge's tick. | Rows expire at that tick too, and those facts would be lost. A paused sink never sees it. |
| Keep a second table of the keys that the view has, and compare after a purge. | It doubles the writes, and a row that left for another reason meanwhile looks purged. |
| Translate the condition to the table's columns. | It works only for columns that the view passes on. It would reach facts whose rows have expired, so it [was added later](purging-facts.md). |
| **The statement asks, at one time, which rows the view would lose, and purges their keys in the same change.** | It computes the view once more, and [the sinks must wait](bugs/bug-facts-02-purge-misses-rows-that-arrive.md) from then until the commit. |

Those keys are purged and not deleted. A delete would leave a tombstone that has the key and keeps out the parcel's earlier scan, and its values would stay in files for minutes.
They are a sorted list in the purge, since a condition with 100,000 literals would be too costly by a purge's own limits.

**Two rows for one key.** If deletes are applied, the loss of one would delete the other. The planner cannot prove most keys unique, and a lookup for each step would go through the log in a cluster. So the sink keeps a hash of each key, and stops at a second row.

**A large change is committed in parts**, which mark the offset. A sink that finds the mark loads the view again, since repeating the first parts could take a row back to an earlier value.
