# Debezium's own defaults lose changes that no event shows

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** A truncated table kept its rows, and a `NaN` became null.

**Cause.** Debezium drops or changes them before the topic.

**Fix.** None is possible in the source. A table that was truncated gives the same records as one that was not, and a `NaN` the same as a null, and no member of an event states either setting. The shipped configuration prevents both, and [what an event does show is refused](bug-debezium-defaults-lose-values.md).

**Test.** `testing/known_issues/limits/entry-12-debeziums-defaults-lose-a-truncate.py`, which is expected to fail.
