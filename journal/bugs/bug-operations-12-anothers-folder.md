# Commands acted on another's folder

**How it showed.** `cluster down` on a copy of a cluster's folder killed the original's nodes. `serve` began a new log in the
folder of a running store.

**Cause.** The copy's `cluster.json` names the original's processes. `serve` and a node each locked a file of their own, and did
not look for the other's.

**Fix.** Every `cluster` command refuses a folder whose listing names another folder of the same cluster, while nodes of that one
are running. `serve` and `node` each refuse a folder that the other has claimed.

**Test.** `commands_leave_alone_the_folders_and_the_nodes_of_others` in `testing/program/cluster/operations.rs`.

**Cost.** None.
