# The condition of a purge took gigabytes

**How it showed.** A `PURGE` whose condition pads each value to 20 kB took a server far beyond its memory, again at every start.

**Cause.** The condition was evaluated for a whole batch or file at once, under no meter.

**Fix.** It is evaluated in pieces under a meter, and a piece that is too costly is divided. A row that is too costly by itself fails, and so is kept.
The limits are constants, the row is rebuilt so that shared memory does not count, and compiled patterns are forgotten first, so all nodes agree.

**Test.** `a_purge_keeps_the_rows_that_are_too_costly_to_judge_however_they_are_batched` in `crates/log/src/tests/purges.rs`.

**Cost.** A row for which the condition computes over 16 MiB beyond four times its own size is kept. A regular expression is compiled once for each
piece.
