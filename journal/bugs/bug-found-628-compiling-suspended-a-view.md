# Compiling its constant patterns suspended a view

**How it showed.** Twelve views, each with six patterns such as `(\w|-){200}.{200}z`, were all suspended by the insertion of one short row, since "one row takes too long".
The fix of [found-627](bug-found-627-compiled-patterns-are-outside-the-budget.md) brought that. Before it, those views kept running, but most were suspended after a restart.

**Cause.** A row is charged for compiling the patterns that its thread does not have, and its work allows for five of the largest. A statement may have a few more.
The views evicted each other's patterns, so one row had to compile all six.

**Fix.** A row that runs out of work is attempted once more, and finds compiled what the first attempt compiled (`one_row` in `crates/dataflow/src/operators/piece_sizer.rs`).

**Test.** `compiling_its_constant_patterns_does_not_suspend_a_view`, in `testing/program/api/suspension.rs`.

**Cost.** A row that is too costly takes up to twice as long to suspend its view. A view that matches one row against more than ten of the largest patterns can still be suspended when its thread lacks them.

**Review.** Fourteen views had five or six of the largest patterns in their columns, a filter, an aggregate, an inner or outer join, or `HAVING`, or beside 24 copies of a value of 900 kB.
All kept running through insertions, a restart and a deletion, where a build from before found-627 suspended six of them. Statements with seven or more such patterns were refused as too complex.
A row that is really too costly still suspended its view, in about a second, and another view kept running. The test fails if the second attempt is taken out.
