# A new view over large tables must not stall the others

**Problem.** A view that is made over 50 million held scans has seconds of work to do. The other 600 must stay fresh meanwhile.

**How we knew.** `deltaflow bench --hold 50000000 --late-views` saw nothing, since its late views share nearly all their state
with the old ones, and answered in 758 ms. So during `deltaflow bench --rate 50000 --hold 50000000` (8-core VM, 4 workers) we
made three by hand that share none: the distinct parcels of each scanner, and two aggregates over all scans joined to their
manifests, one of which we dropped after 3 s.

| version | worst freshness of the old views, ms | the first new view answers after, s |
| --- | --- | --- |
| as found | 2,723 | 10.0 |
| input doesn't wait for a new view's arrears | 3,126 | 11.6 |
| and a waiting reader doesn't hold back merges | 312 | 7.4 |

One run each. With both changes, at 300,000 scans a second on 6 workers, the worst live row took 410 ms.

**Wrong guesses.** We blamed the pacer first. A new view begins as far behind as its catching up took, which looks like a view
that is swamped, so input was held back for it; at full rate, 3 s of arrears would have stopped ticks too. That was real, and
`crates/log/src/flow_control/backfill.rs` now excuses such a view for as long as it isn't losing ground. But the stall stayed. We next
suspected one large merge that the spine had to finish at once. Timing every step showed no merge over 60 ms, and yet one turn
of 2 s on each worker.

**Cause.** Whoever waits for a new arrangement's content takes a reader on it while it is still empty, and a reader held merges
back from where the arrangement ended, rather than from the first time that it would read. So all the content lay in unmerged runs,
and when the reader let go they were merged in a single turn, as many small merges. Dropping the view did the same.

**Choice.** A reader gives up all earlier times as it is made. Look again if one catching up takes hours: a join in the new view
holds back the merging of what it shares for that long.
