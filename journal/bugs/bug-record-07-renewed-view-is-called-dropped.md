# A read says that a view has been dropped, when it was only built again

**Found by** the history checker.

**How it showed.** One `SELECT` in a recorded run under 37 faults got 404. Its table's retention was altered meanwhile, and the log became unavailable just afterwards.

**Cause.** Read and not proved: `was_overtaken` takes a head that it cannot read for one that has not changed, so the client gets the first error instead of 503.

**Fix.** It passes that failure on, at each of its five callers.

**Test.** None of its own: the log must fail between a worker's answer and the next read of the head. The history checker, which CI runs, meets that by chance.
