# A source trusted a key that no partition enforced

**How it showed.** After `ALTER TABLE ONLY t ADD PRIMARY KEY` on a partitioned table, three rows with one key became one
row here.

**Cause.** The key's index is invalid until every partition has one attached, and the source did not look at that.

**Fix.** An invalid index is no key, so the table is kept as a multiset.

**Test.** `a_key_that_the_partitions_do_not_enforce_is_no_key` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** The source stops when the key becomes valid, as it does for any new key.
