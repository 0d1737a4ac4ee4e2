# Live queries and `watch` hid a failing source

**Who found it.** The tester of the connectors (a model).

**How it showed.** Rows that were 8 s out of date were called live.

**Cause.** The clients dropped `stale`.

**Fix.** A live query has the flag, and its staleness is then infinite, so existing warnings fire. `watch` says so in its heading, or on standard error.

**Test.** `live_queries_and_watch_say_that_a_source_is_stopped` in `testing/program/cluster/clients.rs`.
