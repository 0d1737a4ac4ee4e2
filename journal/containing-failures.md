# One view's failure, and one replica's

**Problem.** An independent review found three faults with one root: nothing told a bad view from a bad process or a bad machine.

- Multiplicities wrapped. A four-way join of 60,000 rows under one key counted -5486744073709551616 rows, and at 65,536 rows it counted none.
- The negative count then failed an assertion in the feed, which ended every gateway and worker, again at each replay.
- A worker that ran a tenth of the time, or whose disk was full, suspended a healthy view on both replicas, and nothing could resume it.

## Overflow

| option | why or why not |
| --- | --- |
| An error row, retracted when the rows go | The best for users. But the overflow may first show in a merge or in a partial sum, at a moment that differs between replicas, and errors are part of what replicas must agree on. |
| A bound on each product, so that additions need no check | No bound will do, since any number of products can meet in one sum. It would also refuse counts that fit. |
| 128-bit multiplicities | Doubles the diffs of every chunk, and eight copies of the table overflow again. |
| **Check each addition and product, and fail the view** | Chosen. The check is a branch that is never taken. We have not measured its cost. |

The failure unwinds, and does not return a `Result`. Sums are taken deep inside sorting, merging and lazy iterators, and panics need the same
boundary anyway. It bypasses the panic hook, so it prints no backtrace.

Window functions list each copy of a row by itself, so a legal count of trillions was an allocation that aborts. They now check the bytes first.
Reads already listed copies lazily.

## What unwinding can leave behind

Our first plan was one `catch_unwind` around each operator's turn. Reading what an operator touches showed three ways for that to harm other views.

- Any reader of an arrangement may finish a merge, in the middle of a change to differential's spine. Unwinding from there could lose runs that healthy
  views read. So a merge never unwinds: it leaves its inputs, which are still exact, and the arrangement's owner is failed at the worker's next rounds.
- The meter on expressions is a thread-local. One that was spent when the panic came would have made other views' values null. It is now restored on drop.
- A page that the disk has lost fails in the turn of whichever view reads it. With one replica that would suspend a healthy view, where a restart from a sound
  checkpoint is the cure. So disk errors escalate through the boundary.

A view that has failed in one feed is not announced to gateways as ended, and no checkpoint is saved without it until the log has suspended it.

## Who decides

| option | why or why not |
| --- | --- |
| Each replica writes its complaint to the log, and a second one suspends | Replicas have no lasting identity, so complaints would have to expire, and the log cannot tell that the other replica is dead. |
| A replica drops the view alone, and builds it again later | Its checkpoints would lack the view, and shards that exchange rows must all have the same views at each time. |
| **Ask the other replica, and then suspend or resign** | Chosen. It costs nothing while there is no trouble, and a cell that starts again from another's checkpoint is the one repair that we already have. |

The two mistakes are not equally bad. A needless resignation costs redundancy for some seconds, and the replica that stays can still suspend the view. A needless
suspension costs the view. So a replica resigns only to one that has caught up, and the last replica waits for another as long as the cause allows.
The timeouts are reasoned from the one-second rounds, and not measured.

A full disk is no reason to resign, since the view is still served from memory, and a restart could not write the checkpoint that it fetched.

## Resuming

Clearing the suspension in place would leave a gap in the view's history, and its feed has ended in every gateway. `RESUME` instead gives the view and its
dependents new ids, as `CREATE OR REPLACE` does, and the rest of the engine sees new views. It builds no replacement ahead, since there is no old view to answer meanwhile.
