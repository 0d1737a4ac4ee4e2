# Strangers could close a connection that had shown a token

**How it showed.** An administrator's open connection paused in 12 kB of headers, while strangers at the same address stalled 1,000 requests in long headers. The administrator's connection was closed.
The table of threats says that a flood closes no connection that has shown a token. No release had this bug.

**Cause.** The fix for [found-473](bug-found-473-unfinished-requests.md) kept all connections that are in the middle of long headers in one table, and closed the oldest when that was full.

**Fix.** Connections that have yet to show a token have a table of their own (`crates/gateway/src/request_memory.rs`).

**Test.** `strangers_with_long_headers_close_no_connection_that_has_shown_a_token` in `testing/program/api/unfinished_requests.rs`.

**Cost.** At a server with a token, long headers may take another sixteenth of the budget, or 16 MiB if that is more.

**Review.** Under 256 MiB, an administrator's connection and a limited token's paused in 12 kB of headers amid 1,400 connections that stalled in long headers. Both were then answered, and so was a new connection.
That also held when the others had first called `/healthz`, or had shown a wrong token. The process took under 50 MiB. TLS was not tried.
