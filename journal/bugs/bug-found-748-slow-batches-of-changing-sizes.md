# Slow batches that change their size when they are resent keep stopping each other

**This bug is open.**

**How it showed.** Under `--memory 256MiB`, two scanners each sent 100,000 rows with a slow default, and sent one row fewer after each 429. They were refused in turn every 10 s, and neither was applied.
Nothing is lost. A client that resends the same batch is not affected.

**Cause.** The fix of [found-625](bug-found-625-slow-batches-keep-stopping-each-other.md) recognises a resent input by its token and its size.

**Why it is open.** No fix was built. Recognising it by its token alone would make that token's ordinary batches wait too.

**Test.** `testing/known_issues/found/found-748-slow-batches-of-changing-sizes.py`.

**Cost.** None, since nothing was changed.
