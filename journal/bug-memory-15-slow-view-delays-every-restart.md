# A lagging view delays every restart

**This bug is still open.**

**How it showed.** Beside a view that had lagged for 100 s, an unrelated view answered 33 to 48 s after a crash, and otherwise after 2 s.

**Cause.** A checkpoint holds every view at one time, so none is taken while one lags, and a restart replays the log since the last for all of them.

**Options.** They were weighed on paper, and none was built.

| option | why not |
| --- | --- |
| Suspend a view that has held back checkpoints for some seconds | The contract says that being late suspends no view. |
| Leave it out of the checkpoint, and compute it from the tables after a restart | It would lose its history, of which the contract promises a minute across restarts too. Other shards would also miss its messages. |
| Save its history, and add the difference from its new content as one change | The times in between would read wrongly, and the two replicas would disagree. |
| Restore it from an older checkpoint, beside the others from a newer one | This keeps every promise. It needs the shared tables and operators to run twice until the view has caught up, and the two copies to be joined again then. |
