# A check tries every path that the next failure would need

**Problem.** A node works with two stores, one sequencer and one replica. So its check passed while its path to the others was broken, and the next failure stopped it.

| option | why not |
| --- | --- |
| Require every path. | No gateway would pass while any store or worker was down, so `cluster start` would hang, and an orchestrator would take every gateway out. |
| Have the command compare with what it reaches itself. | `node --check` runs on the node's own machine, behind the same firewall. |
| **The node connects to each peer, and asks other nodes about those that it misses.** | Chosen. |

A path counts as broken if two connections fail, and another node's succeeds in between. The options were weighed, not measured.

**Cost.** A check opens about ten connections, and takes up to a second longer while a node drops packets. With over 32 workers, one stands for each machine.

**Not covered.** A path that accepts connections and then passes nothing, and the port on which one replica's processes exchange rows.
