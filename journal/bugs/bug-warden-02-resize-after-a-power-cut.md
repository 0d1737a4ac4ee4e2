# `cluster resize` waited for ever after a power cut

**Found by** the tester of the operator's tools (a model).

**How it showed.** Run again after all nodes had been killed, it started the workers and waited for them.

**Cause.** It did not start the other nodes, as every other change of shape does.

**Fix.** It starts each node that is not running, unless that is being drained.

**Test.** `a_command_starts_the_nodes_that_it_needs_after_a_power_cut` now runs `resize` too, and fails without the fix. The tester's script passes.
