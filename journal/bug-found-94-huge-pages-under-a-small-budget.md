# Heavy input for hundreds of views overran a budget of 256 MiB

**How it showed.** Six clients that loaded a table under 300 views, beside one ad-hoc query at a time, took a process with `--memory 256MiB` to between 307 and 364 MiB.

**Cause.** There were two. The views held 88 MiB of chunks between their turns, as in [memory-08](bug-memory-08-one-large-write-under-many-views.md). With that fixed the peak was still 298 MiB,
of which 55 were resident but not allocated. Without transparent huge pages the same build peaked at 215 MiB.

**Fix.** A server, a worker or a gateway whose budget is under 2 GiB turns huge pages off.

**Test.** `a_server_with_a_small_budget_takes_no_huge_pages` in `testing/program/api/suspension.rs`.

**Cost.** Under such a budget the workers take more page faults and misses of the TLB.
