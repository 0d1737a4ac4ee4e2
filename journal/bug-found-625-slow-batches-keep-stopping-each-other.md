# Two tokens' batches with slow defaults keep stopping each other

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, two scanners each sent 100,000 rows whose defaults take about 30 s, and resent them on 429.
Each was refused after 10 s of decoding, in turn, and neither was applied. Before the fix for [found-624](bug-found-624-slow-default-keeps-others-waiting.md), the first was applied after 30 s.
Nothing is lost, and the refusal says to send fewer rows at a time.

**Cause.** An input that has had its 10 s gives way to any other token's that is waiting, even to one that was itself just stopped.

**Why it is open.** No fix was built. The fix for found-624 stays, since without it one token keeps out the large batches of all others, even if their tables have no defaults.

**Test.** `testing/known_issues/found/found-625-slow-batches-keep-stopping-each-other.py`.

**Cost.** None, since nothing was changed.
