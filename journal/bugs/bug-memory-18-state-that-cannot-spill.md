# State that cannot spill grew past the budget, spread over many views

**How it showed.** Under 256 MiB, 24 views that count distinct values took the process to 1,140 MiB, and all went on running.

**Cause.** A view was blamed only if it held most of the state, and only once the state alone had passed the whole budget.

**Fix.** A process is short of memory when it is over its budget and state that cannot spill has a real part in that. Rows are then refused,
as in [memory-06](bug-memory-06-full-worker-disks.md). If the shortage lasts 5 s, or is critical, views that hold a tenth of the state are
suspended, costliest first, and then more until there is room. None is suspended if the tables hold more than the views.

**Test.** `views_are_stopped_for_memory_once_holding_back_input_has_not_helped_unless_the_tables_hold_more` and
`a_process_is_short_of_memory_only_if_it_is_over_its_budget_and_state_has_a_part_in_that` in
`crates/cluster/src/replica/resources_tests.rs`.

**Cost.** A process that used to run on over its budget now refuses rows and suspends views. Before it does, it keeps as
little as a sixteenth of its budget for pages, where it used to keep 64 MiB, and so reads more from disk.
