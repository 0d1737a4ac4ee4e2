# Compiling freed patterns again froze a gateway for seconds

**How it showed.** A table's default chose among 32 costly patterns. A limited token sent single rows until the gateway's async threads remembered them all, made the process free them, and then sent four batches of 150 rows.
For 1.4 to 2.2 s the gateway did not answer even `/readyz`. Before the fix of [found-629](bug-found-629-patterns-of-many-workers.md), it answered within 0.03 s. No release had this bug.

**Cause.** A small input is first tried on an async thread, with a few milliseconds of work. That budget too could [compile twice a row's work free of charge](bug-found-746-compiling-again-was-free-without-limit.md).

**Fix.** That attempt is charged for all that it compiles, since the input is decoded on another thread if it does not fit (`try_all_within` in `crates/scalar/src/work.rs`).
The gateway now answers within 0.2 s.

**Test.** `a_pattern_that_the_process_has_freed_is_charged_only_to_work_that_can_be_retried`, in `crates/scalar/src/eval/pattern.rs`.

**Cost.** A small batch may be decoded on another thread if its default's pattern has been freed. The four batches above took about 7 s on a busy machine, where they had taken 2 s.

**Review.** The case was rebuilt with 32 patterns, and the batches were sent as CSV, as NDJSON, by `COPY` and by `INSERT`. In a debug build without the fix, the first two kept `/readyz` waiting for over 3 s. In a release build with it, the longest wait was 0.2 s.
With these patterns and with 96 cheaper ones, every batch was applied exactly once and every default was right. A table's constraints have a budget of their own, but are not tested on an async thread, and costly ones did not delay `/readyz`.
The wait that remains is about that of compiling one such pattern, which is [found-747](bug-found-747-wide-ranges-in-any-case-compile-slowly.md).
