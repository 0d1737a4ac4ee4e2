# A source took a snapshot for each commit that had a name which cannot be read back

**How it showed.** A column's composite type had a `regproc` that named an overloaded function. Fifteen updates of that row led to fifteen snapshots. So did a domain or a composite
that named a table in a schema which the source may not use, a domain in such a schema, a value that breaks a later check of its domain, and an `aclitem` of a dropped role.

**Cause.** The fix of [found-244](bug-found-244-name-that-came-and-went.md) checks such a value by casting it from text, and took any failure to mean that the name was gone.

**Fix.** If the cast fails, the source asks whether the table upstream holds values that print in the same way, and takes a snapshot only if it does not (`crates/connectors/src/postgres/source/names.rs`).

**Test.** `a_name_that_cannot_be_read_back_leads_to_no_snapshot` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** A commit with such a value has PostgreSQL read that column of the whole table. It still leads to a snapshot if the table no longer holds the value.

**Review.** A second reader, as a user without the right to use a schema, inserted and updated a row whose domain named a table in
it, which led to no snapshot. A table that came and went in that schema led to one, and the rows were right.
