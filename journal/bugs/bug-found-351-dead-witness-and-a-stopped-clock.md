# With one witness dead, another's clock can hold commit time back

The cases below have [since been fixed](bug-K55-slow-clock-beside-a-dead-witness.md). The argument overlooked that each machine has two clocks.

**How it showed.** One store of a cluster was killed, and another's clock was changed. Input was acknowledged throughout, and commit time was right again within a second of the clock being set.

| that clock | how far commit time fell behind |
| --- | --- |
| stepped back once, by 2 s or 4 s | 2 s or 4 s |
| stepped back once, by 5 s, 6 s or an hour | not at all |
| stepped back by 3 s every 4 s, for 20 s | 15 s |
| stood still for 20 s | 17 s |
| was an hour slow, while the sequencers were down for 12 s | 13 s |

So one step keeps the promise that no one clock moves commit time by more than 5 s, and the last three cases break it. Rows then expire late, and `earliness` may refuse sound ones. No row is lost.

**Cause.** With two witnesses that disagree, the time [advances with the earlier](bug-found-151-fast-clock-moves-commit-time.md).

**Why it was not fixed at first.** On three machines of which one is dead, a sequencer sees only two clocks. It sees the same whether the other machine's clock stands still or its own runs fast.
If it followed the later clock, a fast one would expire every row for good. If it gave no time, commit time would fall behind just the same, and input would stop too.

A witness that is far behind the last tick is known to be wrong, so in the last case the other could be followed. But a clock that is 5 s slow would then leave the other free to expire every row, and we prefer the lag.

**Test.** `testing/simulation/src/mishaps.rs`.
