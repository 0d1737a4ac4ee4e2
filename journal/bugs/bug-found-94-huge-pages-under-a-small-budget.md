# Heavy input for hundreds of views overran a budget of 256 MiB

**How it showed.** Six clients that loaded a table under 300 views, beside one ad-hoc query at a time, took a process with `--memory 256MiB` to between 307 and 364 MiB.

**Cause.** There were two. The views held 88 MiB of chunks between their turns, as in [memory-08](bug-memory-08-one-large-write-under-many-views.md). With that fixed the peak was still 298 MiB,
of which 55 were resident but not allocated. Without transparent huge pages the same build peaked at 215 MiB.

**Fix.** A server, a worker or a gateway whose budget is under 2 GiB turns huge pages off.

**Test.** `a_server_with_a_small_budget_takes_no_huge_pages` in `testing/program/api/suspension.rs`.

**Cost.** Under such a budget the workers take more page faults and misses of the TLB. Marrow at 50,000 scans a second in 1 GiB took a median of 1.22 cores in place of 1.14, and had a p99 of 112 ms in place of 109.
Those are three runs each, whose ranges overlap, of a build that had the other fixes of memory too.

**Review.** Under 256 MiB, six clients loaded batches of 10,000 rows under 300 grouped views, beside ad-hoc queries, and the server was then killed and started. Huge pages were off. The peaks were 158 and 85 MiB, in a debug build, which takes input more slowly.
