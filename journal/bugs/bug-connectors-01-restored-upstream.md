# A source followed a PostgreSQL that had been restored from a copy

**How it showed.** The source failed while the restored server's WAL was short, and then resumed by itself, with undone
rows kept and new rows skipped.

**Cause.** The only test was that the WAL ended before our position, which stops being true.

**Fix.** The offsets have the position and the time of the last commit that was applied. Each stream begins at that
commit, and must give it, unless the slot has been confirmed past it, and no other up to our position. The slot is not
confirmed until it has. So every retry and restart fails in the same way, even if the source never saw the short WAL. A
source that has been failing says `running` only once it has made progress.

**Test.** `a_server_that_has_been_restored_is_not_followed_however_far_it_gets` in
`testing/program/cluster/postgres/changes.rs`.

**Cost.** One transaction may be received again at each start. The offsets have two more members, which 0.1.0 passes
over.

**Review.** PostgreSQL was restored 22 times, from a cold copy, from a copy of the running server or onto a new timeline,
while the source ran, was paused or had been killed. Each time the source either came to PostgreSQL's rows or stopped, and
`RESNAPSHOT` then mended it. Where it reported a lost slot, its rows were unchanged. Where the restore had undone a new
column, it stopped for that column instead. Seven crashes with no restore lost no slot.
