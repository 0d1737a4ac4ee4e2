# A read named a time at which its name belonged to another view

**How it showed.** A read waited for a view while two views swapped names. It gave the rows of the former view, with a time after the swap. A client that subscribed
after that time added the new view's changes to those rows, and was wrong for good. With several shards, a query also answered by a definition that had been replaced by its time.

**Cause.** A read resolves its names at the head of the log and answers at a later time, and nothing checked that the names still meant the same then.

**Fix.** A gateway remembers its last few catalogs (`crates/log/src/writer/former_catalogs.rs`). A read is made again if one of its names had passed to another table or
view by the time of its answer. Changes after that time do not count, so a long query is not kept from ending.

**Test.** `a_read_that_a_swap_overtakes_answers_for_the_view_that_has_the_name_at_its_time` in `testing/program/api/views.rs`.

**Cost.** If the workers are ahead of the gateway, a read waits for the head of the log a second time. For a read with `max_staleness`, see [found-154](bug-found-154-stale-read-after-a-swap.md).
