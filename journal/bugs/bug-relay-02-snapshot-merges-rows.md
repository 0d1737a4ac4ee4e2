# Two rows of a snapshot became one

**Who found it.** The tester of the connectors (a model). The fixer (a model) found the second cause, when the reproduction still failed after the first fix.

**How it showed.** A table had no key upstream, and two of its rows shared the key here. One was lost, and the source ran on.

**Cause.** Rows were told apart by their records' keys, which were all null. And the rows of a snapshot were known only to the instance that had read them. So with keys too, a source that had stopped at the second row tried again, knew nothing of the first, and went on, unless both were in one commit.

**Fix.** A read without a key is known by its values. An instance that begins within a snapshot reads the earlier part back before it takes more.

**Cost.** That reading happens at each restart or new try within a snapshot. It used to happen once, at the snapshot's end.

**Left.** Two rows without a key that are equal in every column look like one that the producer has sent twice, and become one. See `testing/known_issues/sources/pipes-02-debezium-hides-a-changed-key-or-column.py`.

**Test.** `two_rows_of_a_snapshot_may_not_share_a_key_though_a_restart_lies_between_them` in `testing/program/cluster/kafka/history.rs`. It fails with the program as it was before the fix, at its first case. The reproduction shows the second.

**Since 0.5.0.** The source no longer guesses this from events. An exact source [has evidence of it](../debezium-by-evidence.md), and an inexact one does not look. The tests above have made way for those of `testing/program/cluster/kafka/debezium.rs` and `evidence.rs`.
