# Every final window reaches every sink

**Problem.** A sink of a view with `EMIT FINAL` saw only the view's changes. A window that was sealed and expired within one tick, as after an outage, was in none of them. One that came and went
while the sink was away was in none that the view remembered. A check guessed at such windows from the length of the gap, on one path of several, and with a stay that it got by binding
the view's text again. Five reproductions lost a window in silence, while archives stayed exact.

**Options.**

| option | what speaks against it |
| --- | --- |
| Run the check on every path | The sink stops after an ordinary outage, and the bill is still lost. |
| Expiry itself waits for the sink | It changes what every other view shows. [Archives](archives.md) declined it too. |
| Give each such sink a hidden archive | Every window is written twice, a purge must find it there, and sessions cannot be archived. |
| The log keeps the rows from the sink's next window on, as for an archive | Sessions have no next window: one that is still open may have begun almost a retention ago. |
| The log keeps the rows that had not expired at the time that the sink has delivered | It keeps more than a fixed window needs. |

**Choice.** The last. Windows of every kind leave a view in the order of their starts. So whatever a sink at time *c* lacks at time *t* is in the view at *t*, or starts between the view's first starts at *c* and at *t*.
The latter are computed from the log by the engine that archives use, from the view's stored relation, in which `now() >= sealed AND now() < expiry` becomes `sealed < expiry`. The sink's offset is only a time,
and means the same after the view has been replaced.

- **A step** that is long enough to hide a window gains the departed windows that it does not retract, as rows that come and go. All three kinds of sink then treat them as any others.
- **A reload** replaces the windows from the first start at *c* on, and no longer those that the view happens to have. A purged window leaves, and so does one that a new view has yet to seal.
- **The bound** is running time: the retention, or an hour if that is more. A table so takes at most twice its room, or an hour's more. An outage brings no rows, and does not count. Release 0.5.0 [replaced it by room](holding-rows-while-there-is-room.md).

**Sessions.** The longer a session is, the shorter it stays, so any step may hide one.

| option | what speaks against it |
| --- | --- |
| Assume a stay of 4 s | This was done first, and lost the others. |
| Leave such sessions out of the view | It changes what a view means. |
| Read the log at every step | It reads the whole table each time. |
| A standing query for the oldest open session | It needs a lease and a history of its own. |
| Ask the replicas for it, and again halfway to its departure | Chosen. Sessions that are already too long are left out, so a key that is never idle costs nothing more. |

The sink tells the log that start, as an archive tells its next window. The log needs it to allow a new constraint, which waits up to 15 s for it.

**What was wrong at first.**

- A hold that slid forward past its bound would lose fewer windows. But after a month's outage it would trail by a month for good, so it ends at once.
- To delete every window from the first start on is wrong for a new sink over a former one's table: a table that was made again, empty, would erase the bills. So a sink reports from which window on it
  has kept its target equal, and goes further back only if the view does.
- After a restore, the target may be the only record of rows. Leaving its windows alone for good would need a second, lasting scope, which sessions without `window_end` cannot express. The sink stops instead, if they differ.

**Erasure and finality.** No input changes a final window, but `PURGE` and `TRUNCATE` do, in the view and in its sinks alike. A purge that left a customer's session in place would not be one. A window that had
expired and been delivered cannot be computed again without its other rows, so it is the user's to delete.

**Cost.** None of it is measured. Such a sink writes up to two small records a second to the log. It reads the whole table from the log whenever it may have missed a window, and when its view has been replaced or purged and a window has expired since it last wrote.
A sink of sessions waits for a query over the table twice in each retention, and every few seconds while sessions keep growing as long as the retention. While a sink is behind, its tables take no new constraint, since the copy would lack the expired rows.
The records that release 0.3.0 sent to a keyed topic state no start, so a purge that empties such a window still leaves it there.
