# A clock that gains little by little expires rows early

**This bug is open, and no fix is possible.**

**Found by** a reading of the manual (a model).

**How it showed.** The clock of a `serve` gained a second in every ten, and commit time followed it to over 5 s ahead.

**Cause.** Commit time gains three seconds a minute on a clock that is ahead of the uptime. If the uptime is fast too, it follows both at once.

**Why no fix is possible.** Take a clock that starts right and gains eight seconds, and one that starts eight seconds slow and is corrected at the same pace. A lone server gets the same readings from both, so it must treat them alike. The manual promises that it follows the second, and so it follows the first. Likewise, clocks that all run fast read as time that passes. Only another machine's clock tells them apart, and a cluster [uses that](../witnesses-keep-time.md). Nothing was built.

**Test.** `entry-02`, which is expected to fail.
