# A late row must not undo a newer one

**Problem.** In a keyed table the last arrival won. A scan of five hours ago turned a delivered parcel into one that had just arrived, and with a retention, an expired row deleted the parcel.
`ON CONFLICT ... WHERE` helps only SQL, and does not remember a delete.

**The hard part is the delete.** It must be remembered by the table's operator, by the log's files, by every copy that an alteration or a purge makes, and a transaction must be able to read it. These options were weighed by reading the code, and only the last was built.

| option | why not |
| --- | --- |
| Decide in the gateway, so that the log has only changes that take effect. | Each batch would read the table and conflict with every other. |
| Keep tombstones in a second arrangement and a second kind of file. | Revisions, added columns, resharding, purges and transactions each carry only rows, so each would need a second path. |
| Keep them in a companion table, and read through an anti-join. | Every view pays for a join, and a row returns when its tombstone expires. |
| Mark a tombstone in the bits of its version. | A `bigint` has none to spare, and expiry reads that word. |
| **Store a tombstone as a row, with a mark in a hidden column.** | Whatever lists columns for users must leave one out, and every reader has a filter. |

**Choice.** The hidden column. Checkpoints, resharding, retentions, backups and restores needed no change at all. `Versioning::judge` is the rule, and the operator, the compactor and transactions call it.
A transaction's reads state it once more, as two anti-joins, since they must be a query.

**A wrong guess.** We took the filter on the mark to be all that readers need. But the planner believed `NOT NULL` of stored rows, and kept an index in an order that has no place for nulls.
`ORDER BY ... LIMIT` then missed rows, which a comparison of 24 queries with a plain table showed. The planner now goes by `stored_fields`.

**Ties go to the later change**, deletes included. If a delete won its tie, `DELETE` and then `INSERT` of the same row would lose it, and so would a sink whose row leaves its view and returns.

**A delete without a version takes the one that it finds.** So a key's version is always the highest that it was ever sent, which lets the compactor learn it from files in any order.
To apply a series of changes twice is then to apply it once, on which the compaction of a full disk relies.

**A retention needs the version to be the event time.** Otherwise the workers, which expire a row at once, would take an older row that the compactor, which expires it a period later, would not.
With one column, whatever is older than an expired row has expired, so the retention also bounds the tombstones without weakening anything. We set no other time limit, since any would let a late enough row back.

**A purge forgets the key, and that does not commute.** We first meant to turn a purged row into a tombstone, which can be done to each batch alone, as replays do. But that keeps the purged key. A purged row has kept older rows out until the purge and does not afterwards, so such a purge `needs_its_turn`:

- Its tick admits no rows, since workers purge before a tick's rows and the compactor after them.
- A rebuild cannot leave the rows out of its replay. It retracts them at the purge's tick, before any view that could fail on them begins. So it does not help against a row that crashes the table's own operator.
- `VERIFY` waits for a snapshot after the purge.
- On a full disk, the deferred changes are applied before the purge begins, a file at a time. If that finds no room, compaction fails and tries again.
