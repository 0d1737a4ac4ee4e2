# Deaths in a new view's first content never suspended it

**How it showed.** A server that died twelve times while it computed a new view's join never suspended that view.

**Cause.** The scan that reads a view's first content runs its joins and filters, but its steps belonged to no node, so the crash record
left them out. The replay also counted as finished once all nodes had caught up, although that scan had not.

**Fix.** The scan records its steps under an id of its own, and the rows that are read for another shard under their node. A replay is
finished only when the sinks have caught up too.

**Test.** `a_view_fails_if_processes_keep_dying_in_its_first_content` in `testing/crates/dataflow/engine/first_content.rs`.

**Cost.** None.
