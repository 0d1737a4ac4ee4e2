# A source kept the old name of an object in a `regclass` column

**How it showed.** A table was renamed upstream. A row that named it in a `regclass` column kept the old name here, and
the source was `running`. The other `reg` types and `aclitem` were alike.

**Cause.** Such a value is stored as an id and printed as a name, so its text changes without a word in the stream.

**Fix.** If a published column uses such a type, even within a domain, an array or a composite, the check of the catalog
covers all objects of that kind, the schemas and the search path. A change leads to a snapshot.

The catalog cannot show a name that came and went between two checks, which is
[found-244](bug-found-244-name-that-came-and-went.md).

**Test.** `an_object_that_is_renamed_upstream_is_renamed_in_the_rows_that_name_it` in
`testing/program/cluster/postgres/changes.rs`.

**Cost.** A source with such a column reads one more catalog before each commit, and takes a snapshot whenever an object
of that kind is created, renamed or dropped, even one that no row names.
