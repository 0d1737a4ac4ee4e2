# Three large views filled the disk, and none was suspended

**How it showed.** Three views of 81 million distinct values each took the last byte of a small disk. Input and `DROP` were refused, and
memory then grew without limit.

**Cause.** A view was blamed only if it held more state than everything else together. Spilling ignored the log's reserve, so it took the
room that the tick of a `DROP` or a suspension needs.

**Fix.** Spilling leaves half of the reserve. When the disk is nearly full and the views hold over a third of it, the costliest are
suspended, a few at a time, with a pause in which their space is freed. Two replicas that have both run out of room need not blame the same
view.

**Test.** `spilling_leaves_half_of_the_reserve_but_may_use_its_own_blocks_again` in `crates/dataflow/src/arrangement/disk.rs`, and
`views_that_fill_the_disk_together_are_stopped_in_turn_but_not_if_something_else_has_filled_it` in
`crates/cluster/src/replica/resources_tests.rs`.

**Cost.** One `statvfs` for each page that is spilled, and up to 128 MiB of the disk that spilling cannot use.
