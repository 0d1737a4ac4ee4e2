# Reading a view as it was before it was emptied stopped the view

**How it showed.** While a cluster changed its number of shards, an archive fell behind, and its view was stopped on both gateways with "a view lacks a row that it lost". The change of shards played no part.
Under `--memory 64MiB`, fill a view with 2,000 rows of 100 bytes, delete them all, wait 3 s, and read the view with an `as_of` from before the deletion. That read and all later ones failed, in release 0.1.0 too.
No answer was wrong, but any reader could stop such a view.

**Cause.** A view's earlier content is its base less the updates since. Here the base is empty, and the only update is one sorted run of retractions, so the content is that run subtracted.
A check took every content that is one subtracted run for one with negative rows.

**Fix.** The check no longer judges a subtracted run in advance (`RowSet::into_content`). Its rows are still checked as they are read, as those of several runs are.

**Test.** `a_view_that_has_lost_all_its_rows_at_once_can_be_read_as_it_was_before` in `crates/cluster/src/feed/large_tests.rs`.

**Cost.** None.

**Review.** Every reader of a content was read. Each streams the rows or takes their checksum, and both respect a subtracted run. Only a worker's answer to a query is sent as a bare run, and it never comes from a view's history.
Four views of 6,000 rows were then emptied, on `serve` and on a cluster of two shards, and compared with a model. They had repeated rows, an order, a hidden sort key or an index.
The reads were whole, in pages, filtered, in another order and under `REPEATABLE READ`. Subscriptions, a live query and a PostgreSQL sink resumed from before the deletion. The HTTP reads were repeated after nodes had been killed and restarted.
All 145 checks passed, whereas the former program stopped the views. On `serve`, Kafka sinks of the default format and of `upsert` also resumed correctly. An archive was not run.
