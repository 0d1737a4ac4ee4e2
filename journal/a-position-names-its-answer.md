# A position names its answer

**The problem.** A subscriber resumed by a bare time, and the engine checked only that the answer which the request means now had a history at that time. Five reproductions
resumed in another answer: in a restored engine, after `ADD COLUMN`, after a table hid another on the search path, and with a renewed token that had other values.

**A position** is the time and a hash of the log's first tick's author, and for a live query of its bound form and its values. A restore writes a new first tick. A log of an earlier release is named by its first tick under this one. A tester found that all such logs at first shared the identity zero. The views' names are
left out, since a subscriber to `*` may resume by name, and the log already knows when a name changed hands.

Positions are sent only on request. Programs compare an event's `id` with its time, and read `SUBSCRIBE`'s columns by number. A restored engine sends them unasked, or no `EventSource` could reconnect to it. So does a live query to an `EventSource`, which a tester found to freeze otherwise if its token had no `iat`.

**Bare times** must go on working where that is safe. For a restored log:

| option | verdict |
| --- | --- |
| Accept only the times of this log's ticks. | Two logs that tick every 50 ms agree on one time in 50. |
| Refuse them for some time after the restore. | The original may serve for any length of time. |
| Give each history its own residue of milliseconds. | A transaction needs two ticks in a row, and earlier releases use every residue. |
| Refuse them for good. | Chosen. Such a program starts afresh at each reconnection. |

A live query is dropped with whatever it reads, so two can have had one text only through a new column or through the search path. The gateway compares the query with the outlines of the role's
others, which the log keeps for 90 s after they end. Ending the connected subscribers at `ADD COLUMN` would have been simpler, but that statement promises to disturb none.

A copy of a data folder has its original's identity. It refuses the times at which it stood still, which covers an original that stopped before the copy started.

**What no engine can tell.** A bare time that is taken from a restored engine back to its original, or to other values by the client's own choice, looks like any other. So does a position
of a copied data folder whose original runs beside it.
