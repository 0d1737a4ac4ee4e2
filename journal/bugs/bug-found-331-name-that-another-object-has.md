# A source kept a name that another object has by now (partly open)

**How it showed.** One transaction exchanged the names of two sequences, inserted a row that named one in a `regclass`
column, and exchanged them again. The table here had the other name. Indexes and roles were alike. The name of a temporary
table or a TOAST table stayed after that table had gone.

**Cause.** The stream prints such a value with the name that its object had when the row was written, and gives no id. The
check of [found-244](bug-found-244-name-that-came-and-went.md) passes any name that some object has. The check of the catalog
had no versions for sequences, indexes and roles, and left out temporary objects.

**Fix.** The check of the catalog now has the version (`xmin`) of each sequence and index, and of each role if the source's
user may read that. The first streamed name of a temporary or TOAST table leads to a snapshot. If a snapshot's rows have such
a name, the check covers all relations and types until the next snapshot.

**Test.** `names_that_were_exchanged_twice_upstream_are_not_confused` and
`the_name_of_a_temporary_table_upstream_goes_when_the_table_does` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** Every source's check takes one more short query. The rest falls only on a source with such a column. Its snapshots
read that column twice. With `regclass`, it takes a snapshot when a sequence is altered, or when an index that belongs to no
constraint is altered or rebuilt, as by `TRUNCATE`, anywhere in the database. With `regrole` or `aclitem` and that right, it
takes one when any role is altered. While a row names a temporary table, it takes one for each that anybody creates.

**The second fix.** Three cases were left, in which all that the source may read of the catalog is the same before and after.
Two of them show in PostgreSQL's statistics, which any user may read. So the check now has the number of updates of `pg_authid`,
if the user may not read its `xmin`, and for `regproc` the number of deletes from `pg_proc`. The numbers are read before a
snapshot's slot is made, so a change that the snapshot lacks is never counted as part of it.

| upstream, on PostgreSQL 15 | before | now |
| --- | --- | --- |
| Two roles exchange names twice, and the user may not read `pg_authid`. | wrong for good | right after 0.4 s, or after 13 s if the session had just reported its statistics |
| A `regproc` names a function that comes and goes, and two others have its name. | wrong for good | right, in the same way |
| Rows change, temporary tables come and go, and `VACUUM FREEZE` and `ANALYZE` run. | no snapshot | no snapshot |

The test is `a_change_of_names_that_only_the_statistics_show_leads_to_a_snapshot`, in the same file.

It costs more snapshots, and only for a source with such a column. With `regrole` or `aclitem`, any user's source now takes one
when a role is altered, even if only its password changes or the change is rolled back. A rename or a dropped function may
lead to two, since the count follows the catalog. A count that is not zero also leads to one when it is reset, as by a crash,
and at the upgrade.

**What is still open.**

- In those two cases the wrong name is visible until the session reports its statistics, which it does only between transactions.
  It stays if they are never reported, as with `track_counts` off, on a standby, if the server crashes first, or if the user may not read them.
  For roles, `GRANT SELECT (xmin) ON pg_authid` prevents all that.
- A row names a table that comes and goes between two checks, and that meanwhile hides one of the same name on the search path.
  The script in `testing/known_issues/connectors` shows this. The counts of `pg_class` include temporary tables, so a source
  that followed them would be loaded without end.

We weighed five ways to remove the whole class, and built none of them.

| option | why not |
| --- | --- |
| Refuse such columns. | The manual of 0.1.0 says that a column of any other type holds its text. |
| Carry the id. | Only the binary form of the stream has it, and that applies to every column, which would need a decoder for each type. |
| Take a snapshot for each commit with such a value. | A table that is written all the time would be loaded without end, as in [found-410](bug-found-410-snapshot-for-each-commit.md). |
| Compare each streamed row with the table upstream. | A row may have changed since, so a commit would have to wait for the stream to catch up. A table without a key would be scanned for each commit. |
| Compare only the distinct names with those that the table holds upstream. | A wrong name passes whenever another row holds it, and each commit would scan the table. |

**Review of the first fix.** Seven sources read one database as users who are no superusers, with and without the right to `pg_authid`, and release 0.1.0 had made three of them.
They went through temporary tables, `VACUUM FREEZE`, `TRUNCATE`, altered roles and sequences, the loss and return of that right, and a restart. Every table stayed right.
The two without such a column took no snapshot. The others took at most one at each step, and none while only rows changed, even rows that named a TOAST table.

**Review of the second fix.** Sources with `regrole`, `aclitem[]`, `regproc` and none of them read one database as users who are no superusers.
Release 0.1.0 had made four, and the build before this fix four more. They went through the upgrade, a reset of the statistics, `VACUUM FREEZE`, a crash and
`track_counts` off. Every table stayed right, with at most one snapshot at each step, and none while only rows changed or for the table without such a column.
While a password was changed or a temporary function was dropped four times a second, the sources with such a column took about one snapshot a second,
where the build before took none. They stopped when that did. A user without the right to the statistics broke every source, which is
[found-613](bug-found-613-no-right-to-the-statistics.md) and is fixed. A standby was not tried, since PostgreSQL 15 cannot decode on one.

**Closed by refusing the type.** No check of PostgreSQL's catalog can see a name that came and went, so the source no longer chooses `text` for such a column.
A user who declares it gets the name from when the row was written. That made needless the hashes of all objects, the counts from the statistics and the lookups of streamed names,
which were last in d54c0a1c: about 200 lines, and two round trips for each check. See [the types that were kept as text](bug-replicated-types-compare-as-text.md).
