# A source kept a name that came and went in a `regclass` column

**How it showed.** One transaction created a table, inserted a row that named it, and dropped it. PostgreSQL then printed
the former id, and the table here had the name.

**Cause.** The fix of [found-177](bug-found-177-renamed-object.md) compares the catalog at two times, and both lack the
table.

**Fix.** Before each commit, the source asks PostgreSQL whether every name in the received rows is still the name of an
object, and takes a snapshot if one is not.

A name passes if it belongs to another object by now, and a temporary object may be dropped after the check. That is
[found-331](bug-found-331-name-that-another-object-has.md).

**Test.** `a_name_that_came_and_went_upstream_is_not_kept` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** A commit takes one more query for each such column that it has values of. A value within a domain or a
composite is checked by a cast, so one that names an overloaded function, or a schema that the source may not use, takes
[a scan of the table](bug-found-410-snapshot-for-each-commit.md).

**Review.** A second reader tried a name with quotes, a backslash and a comma in an array, a domain that names a table in a schema
which the source may not use, `ANALYZE` and `VACUUM FREEZE`. The rows were right, with no needless snapshot. TOAST tables,
overloaded functions and tables that hide others gave wrong names, which found-331 now describes.
