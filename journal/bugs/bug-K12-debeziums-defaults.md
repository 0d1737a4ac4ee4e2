# Debezium's own defaults lose changes that no event shows

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** A truncated table kept its rows, and a `NaN` became null.

**Cause.** Debezium drops or changes them before the topic.

**Fix.** None is possible in the source. A table that was truncated gives the same records as one that was not, and a `NaN` the same as a null, and no member of an event states either setting. The shipped configuration prevents both, and [what an event does show is refused](bug-debezium-defaults-lose-values.md).

**Shown.** With Debezium 3.7, one table was truncated and given a `NaN`, and its twin was only given a null. Each topic had two records, which differed only in the table's name, the mark of the snapshot, the positions and the times.

**Test.** The script entry-12, which was expected to fail.

**Since 0.5.0.** An exact source now refuses to run without the shipped configuration, and a trigger reports a truncation whatever Debezium skips. [Three settings remain unseen](../debezium-by-evidence.md). The tests above have made way for those of `testing/program/cluster/kafka/debezium.rs` and `evidence.rs`.
