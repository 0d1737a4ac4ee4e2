# A PostgreSQL source failed if its user might not read the statistics

**How it showed.** The right to run `pg_stat_get_tuples_deleted` was revoked from `PUBLIC`. A source whose user is no superuser
then failed with "permission denied for function", even if it had no column that names objects. No release had this bug.

**Cause.** The second fix of [found-331](bug-found-331-name-that-another-object-has.md) put that function and another in the query
that describes a publication. PostgreSQL checks the right to a function even in a branch that is not taken.

**Fix.** The source asks whether it has those rights, and otherwise does without the counts
(`crates/connectors/src/postgres/source/publication.rs`). It then lacks the second fix, as it does with `track_counts` off.

**Test.** `a_source_needs_no_right_to_the_statistics` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** Each check of the publication takes one more round trip.

**Review.** Two sources ran as a user who is no superuser. One had `regrole` and `regproc` columns, and a publication named `p$1$2$3`. The rights to the two functions were revoked and granted one at a time, and roles and functions were renamed.
One right was then granted and revoked every few milliseconds for 15 s, so that PostgreSQL refused 18 queries. After each step both sources were running and had PostgreSQL's rows.
The source with those columns took a new snapshot when the rights changed, and the other took none.
