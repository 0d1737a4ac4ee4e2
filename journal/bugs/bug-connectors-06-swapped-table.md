# A table that was swapped by renaming was frozen

**How it showed.** After `t` became `t_old` and `t_new` became `t`, the table `t` here went on following the old table,
even after `RESNAPSHOT`.

**Cause.** Names were not compared, and a table was matched by its id first.

**Fix.** A change of name leads to a new snapshot. A table is matched by name first, and by id only if no published
table has taken its name.

**Test.** `a_table_follows_the_one_that_has_taken_its_name` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** A rename causes a snapshot.
