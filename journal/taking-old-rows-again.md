# Taking old rows again

**Problem.** Expired rows stay in the log's files for a while, so [a longer retention](altering-lateness-and-retention.md) kept the former cutoff for ever, and the table dropped every row that was older.
History could never be loaded into a table that had once had a retention.

| option | what speaks against it |
| --- | --- |
| Refuse such rows | A table with no limit would refuse rows for their age. |
| Put a `PURGE` in the alteration | Its cutoff is not known until the commit, it cannot be in a transaction, and the workers have nothing to remove. |
| Give each file the time of its rows' arrival | It changes the format of snapshots, and merging mixes those times. |
| Have the log derive a purge from the alteration | The compactor reads the table's files once. |

We chose the last. The superseded limits are marked `is_cleared`. At that tick the compactor removes the rows that have expired, and a replay leaves them out of what was written earlier.
The workers' new revision is a copy of the old one, which lacks them already. So every reader sees the same rows, and the former cutoff can be forgotten.

Nothing is cleared while a lateness refuses such rows anyway, as on Marrow's scans, so their alterations cost what they did. We did not time the pass over the files.
An upgrade clears the tables whose retention an earlier release had lengthened.

On a cluster of 14 nodes, four tables of different kinds each got about 22,000 rows of random ages through six alterations and a killed worker. Each held exactly the rows that the stamps implied,
and did so again once the workers had been wiped and had started from the log.

**Rows past the present retention** are still accepted and not stored, since the manual promises that and a row may expire at any moment. SQL now sends a notice with their number.
