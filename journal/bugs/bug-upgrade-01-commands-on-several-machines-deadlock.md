# Commands on several machines waited for each other

**How it showed.** With no failure at all, `reshard` or `upgrade` on three machines never ended, and running them again did not help.

**Cause.** A node whose file is ahead of the log fails its check, and only the leading sequencer's file could change the layout. If
another machine swapped the pools first, its workers waited for the leader, and the leader's machine waited for those workers. The second
edit of `retire-store` had the same race, and so did abandoning a change.

**Fix.** A node whose file is ahead of the log proposes its layout to every sequencer, twice a second. A sequencer whose own file proposes
nothing takes that up, under the same conditions as its own. So no file stays ahead of the log merely because of who leads.

The log may now move on before a machine has begun the change. A gateway therefore fails its check while its file lacks the pool that serves,
and so the old workers are not stopped while it knows of no others.

**Options.** The wait could have accepted a node whose file has the edit already. That would not have helped an abandoned change, where a
sequencer that does not lead keeps proposing a pool that has been removed, nor a rollback, which the earlier release's command conducts.

**Test.** `the_log_takes_up_a_layout_from_any_nodes_file_and_a_gateway_says_if_it_lacks_the_new_pool` in `testing/program/cluster/reshaping.rs`.

**Cost.** The health protocol has a new request, which a sequencer of 0.1.0 leaves unanswered. A raised `layout-version` takes effect on whichever
running node it is first given to.
