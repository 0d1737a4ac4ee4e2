# A query with many patterns can get a view with very costly patterns suspended

**How it showed.** A view matched one row against several patterns, each of which takes four fifths of a row's work to compile. The row had gained them one at a time. A query then used 2,300 trivial patterns,
and the next change of that row suspended the view. If the query ran on the row's thread, three such patterns were enough, and in release 0.1.0 two. If it ran only on another thread, eight were enough and six were not.
That second case came with the fixes of [found-629](bug-found-629-patterns-of-many-workers.md) and [found-746](bug-found-746-compiling-again-was-free-without-limit.md). No answer was wrong.

**Cause.** A row is charged for compiling the patterns that its thread lacks, and for [some of those that the process has freed](bug-found-746-compiling-again-was-free-without-limit.md).
So a row that needs over twice its work to compile its patterns succeeds only while they are kept.

**Why it stayed open.** No fix was built. Always charging for them would suspend such views at once, and never charging would let one row hold a worker for many seconds.

**Cost.** None, since nothing was changed.

**The fix in 0.4.0.** (K28) A row gets up to twelve attempts while each compiles further patterns, all but two of them off the worker's thread. So it fits whether or not they were kept, unless it has more than about ten of the costliest. The test is `a_view_of_costly_patterns_does_not_rely_on_finding_them_compiled`.
