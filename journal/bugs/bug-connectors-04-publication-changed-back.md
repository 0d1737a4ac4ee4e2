# Changes were lost if a publication was changed and changed back

**How it showed.** A table left the publication, got a row and came back, between two looks of the source. The row never
arrived, and the source was `running`. A row filter, `publish` and `SET UNLOGGED` did the same.

**Cause.** The source compared only what the catalog said at present, and only every 3 s.

**Fix.** A snapshot records the *versions* (`xmin`) of the catalog's rows that decide what the stream gives, and the
tables' files (`crates/connectors/src/postgres/source/identity.rs`). The catalog is read again before each commit, and
any difference leads to a new snapshot. A new file is accepted only if [it cannot be due to a rewrite](bug-found-71-truncation-hides-a-rewrite.md).
A source that release 0.1.0 loaded records what it finds when it
first streams.

**Test.** `a_change_to_the_publication_is_noticed_even_if_it_has_been_undone` in
`testing/program/cluster/postgres/changes.rs`.

**Cost.** One query of the catalog for each commit: about 10 ms for two tables and 60 ms for 200, on a busy machine.
Some harmless statements now cause a snapshot: a new partition, a new label of an enum, any
`ALTER PUBLICATION`, and for some tables `TRUNCATE`, `VACUUM FULL` and `CLUSTER`. The identity is a new connector record,
which 0.1.0 passes over.
