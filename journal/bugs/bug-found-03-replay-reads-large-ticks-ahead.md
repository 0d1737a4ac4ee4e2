# A replay read 16 ticks ahead, whatever their size

**How it showed.** A process with `--memory 256MiB` took 306 MiB, three seconds after a restart under load. That run was not repeated with a profiler.
A restart in the middle of a load of wide rows was, and 80 of its 270 MiB were ticks that had been fetched ahead.

**Cause.** A reader of the log fetched and unpacked eight ticks at once, and queued eight more. A tick may hold 64 MB. The compactor's reader fetched another eight.

**Fix.** The ticks that a reader has fetched ahead share 24 MiB, though two always fit. A tick does not record its size, so each claims room for as many segments as it has,
at the size of the largest recent one. Until a segment has been seen, it is taken to be large. The fixes of [memory-08](bug-memory-08-one-large-write-under-many-views.md) and
[found-94](bug-found-94-huge-pages-under-a-small-budget.md) bear on the same case.

**Test.** `a_reader_fetches_few_ticks_ahead_if_they_are_large` in `crates/log/src/tests/wide_rows.rs`.

**Cost.** A replay of large ticks unpacks two at a time. The guess is too low for the first large ticks after a stretch of small ones, of which up to eight are still fetched at once.

**Review.** A log of 288 MB was written with no workers, in three bursts of 20 kB rows that each followed a stretch of tiny ticks. Its replay under 256 MiB peaked at 111 MiB, and gave the right count and sum.
