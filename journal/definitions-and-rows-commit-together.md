# Definitions and rows commit together

**Problem.** A transaction that created a table and filled it was two requests to the log. A late row, a conflict or a crash between the two left
the definitions without the rows, which is how a migration ends up half done.

**Options.**

| option | what it costs |
| --- | --- |
| refuse such transactions | Drivers open a transaction unasked, and migration tools record their version beside each change. Both would break. |
| one tick that carries rows for the tables that it creates | Every reader of the log applies a tick's rows before its change. The cells, the folds and the replays would each need a second order. |
| one segment, and two ticks of which the first obliges the second | The sequencer has one more state, and readers must be kept from the millisecond between the two. |

**Choice.** The last, since no reader of the log changes. The segment has the change, the rows and the guard. The sequencer makes the change only if the
guard holds and no other writer's turn is in the way. Whichever sequencer writes the next tick must then admit the rows and nothing else.

That tick's time is the next millisecond, whatever the clock says. So the rows are within their admission window even after a long outage, and `sealed` holds.
No fold is made between the two ticks, so the obligation is never saved and a backup never has half a transaction. A gateway
does not move its head to the first tick, so no statement starts there, and it refuses to read or resume a new view at that time.

**What it gives up.** A change to the catalog is never throttled, so neither are the rows that come with one. Only an administrator can send them.
