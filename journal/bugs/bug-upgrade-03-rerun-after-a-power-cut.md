# After a power cut, commands waited in silence

**How it showed.** With every node dead, `upgrade` and `reshard` neither ended nor printed anything.

**Cause.** They asked the witnesses for the layout before they had started any node, and that wait had no report. Each later wait started only
the nodes that it was for, and not those that they depend on.

**Fix.** `reshard`, `upgrade`, `finalize` and the changes of stores and etcd nodes first start this machine's dead nodes. While they wait, they start
any but a worker again every 15 s. The wait for the log says what it is for. Two other waits were silent too. That for a node on another machine to be
restarted was announced only once. A standby worker never reported unless it was the first of its shard, even if it was the only one left.

**Test.** `a_command_starts_the_nodes_that_it_needs_after_a_power_cut` in `testing/program/cluster/reshaping.rs`.

**Cost.** A node that was stopped on purpose is started by these commands. During an upgrade it runs the command's program before its turn, as it does after `cluster up`.
