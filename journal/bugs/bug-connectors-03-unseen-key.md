# Updates duplicated rows where the source did not see the key

**How it showed.** With a generated primary key, or with keys only on partitions, each update added a row and each
delete was ignored.

**Cause.** Such a table was kept as a multiset, although its updates and deletes do not carry the whole old row.

**Fix.** The source notes the replica identity in each description of a table or a partition. An update or a delete
stops it, with advice, unless that identity is full or covers the table's key. Inserts are followed as before.

**Test.** `an_update_that_does_not_say_which_row_it_means_stops_the_source` in
`testing/program/cluster/postgres/changes.rs`.

**Cost.** Such a table needs `REPLICA IDENTITY FULL`.
