# A gateway that ignored its file said that it had caught up

**Found by** the tester who followed up leads (a model).

**How it showed.** It was paused through two resizes, knew of one replica, and failed every read when that was lost.

**Cause.** It refused the file as in [history-05](bug-history-05-resize-after-a-resize.md), and its check did not look at that.

**Fix.** A node's check fails while it cannot read or adopt its file. `cluster status` also fails for a gateway or a worker whose file lists other workers or sequencers than its own.

**Test.** The same test in `testing/program/cluster/recovery.rs`.
