# Twins must come to the same plans

**Problem.** A view's plan depends on the views that were there when it was made: its relatives, and the state that they share. A twin that
starts from the log's base never saw the views that have since been dropped, and one that is catching up sees many changes at once. Any plan
gives the same rows. But a broken view may count its errors differently under another plan, and a gateway takes each tick from whichever
twin is first. An error added by one twin and retracted by the other would then never sum to zero.

**How we knew.** By reading. Marrow's 600 views come to 354 nodes as one change and to 439 as 606 changes, and a planner that started late
took any history for one change.

**Options.** None was measured; they differ in what they guarantee and in who does the work.

| option | why not |
| --- | --- |
| replay the catalog one change at a time (built first) | dropped views are no longer there to replay |
| keep dropped views in the catalog for the replay | each needs those that were there at its own birth, and so on without end |
| keep the planner in the log's snapshots | every reader must plan at every change, and physical plans become a durable format |
| plan inside `Catalog::apply` | the sequencer would plan, with all input waiting behind it |
| choose once, and record the choice | |

**Choice.** The last. The gateway that binds a change also calls `choose_plans`, which adds an edit for each family: its members, the literals
that are lifted, and the ids of the nodes that it takes whole. Lowering is a pure function of a view and its choice. A recorded id that a later
version of the planner never comes to is simply not matched, and a view whose shape has changed is planned alone, so an upgrade can cost
sharing but never an answer. `EXPLAIN` needs only the catalog too, and shows the plan that is running.
