# The layout is in the log

**Problem.** Nodes recognised each other by the cluster's name alone. In an independent review, four workers that were restarted with
`squads = 3` in a cluster of two squads were let in, and wrong answers were declared complete in three runs of three.

**Options.**

| option | what it misses or costs |
| --- | --- |
| a hash of the layout in the greeting | Nodes that all have the same edited file agree with each other. A refused node can't say what differs. |
| a file in each node's folder | An empty disk has none, and an old disk has an old one. |
| an edit of the catalog | The catalog is in blobs, and finding a blob takes the right list of stores. A backup would carry the layout along. |
| the layout in every tick | Each tick grows by the addresses of the stores, the witnesses and etcd. |

**Choice.** The last, together with the first. A witness's own disk is then enough to refuse it, trimming never loses the record, and a
restored log takes the layout of whoever writes its first tick. The greeting keeps a wrong node from voting in the moment before it is
refused, and keeps one wrong sequencer from writing the first tick of a new cluster. The reason comes from the witnesses' health port,
whose greeting leaves the layout out.

Since each tick states the layout that is in force, a later tick can state another. [Changing stores](changing-stores.md) does so.

The list of workers can't be part of the layout, since it changes while the cluster runs. Its order decides each worker's squad, so the
greeting to a worker names that worker. The URLs of an etcd that the user runs are left out, because its members may be replaced and the
witnesses decide which ticks stand.

**Wrong guess.** The catalog seemed the natural place, until we asked how a node with a wrong list of stores would read it.
