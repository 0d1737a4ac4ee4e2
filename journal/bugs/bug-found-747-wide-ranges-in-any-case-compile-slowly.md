# A pattern that ignores case and has wide ranges takes seconds to compile

**How it showed.** A statement used `~*` with 400 pairs of brackets, each of which held nearly all of Unicode. It was accepted, and took about 3 s of CPU time, as it does in release 0.1.0.
A statement's budget of work is meant to allow about half a second. A row is charged in the same way, so a role with `LOGIN` can delay views by seconds for each row. One query with five such patterns delayed a write and a fresh read of an unrelated view by 7.8 s. No answer is affected.

**Cause.** Each pair of brackets is charged a fixed amount (`compile` in `crates/scalar/src/eval/pattern.rs`). The library seems to look up the other case of every character in a range, since the same number of narrow ranges took 0.01 s.

**Fix.** It went with [the new regular expressions](../regular-expressions-as-postgresql-reads-them.md). The reproduction's statement now takes under 0.1 s.

**Test.** None. The reproduction timed the engine, and was deleted.
