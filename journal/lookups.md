# A read of one row cost a dataflow and a scan of the table

**Problem.** Every query was a temporary dataflow. `SELECT ... WHERE id = 7` was planned, installed on every worker, filled from the whole
table and dropped, and it wrote to the log on the way. So did `UPDATE` by key. An application could subscribe to DeltaFlow, but it needed
another database to show one parcel.

**Options.** These were weighed, and only the choice was built and measured.

| question | option | why not, or what it costs |
| --- | --- | --- |
| who evaluates | a second executor, for simple queries | its semantics would drift, and every new feature would need writing twice |
| | **probes find a superset of the rows, and the ordinary operators run once over them** | the planner only has to be safe, and a join or a window is as right as it is in a view |
| who reads a table's index | the worker that owns it, between steps | a lookup waits for a long step, and a cold page delays a tick |
| | **the caller's thread, from a snapshot that is published at each tick** | runs that were merged are kept a second longer |
| where a view's index is | in the workers, after the view's last operator | a message for each read, a failover, and state in every checkpoint |
| | **in each gateway, built from its feed** | memory in each gateway, and a rebuild when it starts |
| a slow or lost replica | wait for it to be declared dead | a paused process costs a timeout |
| | **ask the other after 8 ms** | a cold probe is sometimes made twice |
| the age of a stale read | the commit time against the gateway's clock | a wrong clock hides staleness, and an idle log looks stale |
| | **the time since the gateway asked for a head that the answer includes** | the head is read every 50 ms while such reads come |
| pages | a snapshot held for the cursor | state in one gateway, which a client can pin |
| | **a position in the order, with each page at its own time** | a row that changes meanwhile may be missed or repeated |

The oracle runs generated lookups beside its views. It found one bug: the window operator's empty output had no columns, which a
dataflow had never looked at.

**What is left.**

- A query that reads whole tables is still a dataflow, and in a cluster with shards it still goes through the log.
- Prepared writes are bound and planned for each execution, as is a query whose `LIMIT` is a parameter.
- A table's own index on a text key or on several columns serves only equality.
- An index of a view is a second copy of it in each gateway, even if the view's content is sorted in the same order.
