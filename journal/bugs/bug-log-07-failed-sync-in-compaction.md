# A failed sync in compaction did not stop the process

**How it showed.** One `fsync` failed during compaction. The server stayed ready, and never compacted again.

**Cause.** The failure was a panic, which aborts the process only on the threads that serve requests. On compaction's it left
a lock poisoned.

**Fix.** A failed sync logs its reason and aborts the process, on any thread.

**Test.** `a_failed_sync_on_any_thread_stops_the_process` in `crates/log/src/local/mod.rs`.

**Cost.** None.
