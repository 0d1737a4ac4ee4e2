# Idle connections were not counted

**How it showed.** Under `--memory 256MiB`, 1,000 idle PostgreSQL sessions that had each sent or received 250 kB took the process to 380 MiB. A session that had done nothing took 118 KiB,
and an HTTP connection from 17 to 78 KiB. Only the limit on open files bounded their number.

**Cause.** Nothing counted them. Buffers kept the size of their longest message, and a session's task had room for its future several times.

**Fix.** Connections that stay open may take a quarter of the budget (`crates/gateway/src/connection_memory.rs`). An HTTP connection that finds no room is closed after its answer, and a
subscription or a PostgreSQL session is refused. A session gives its buffers back, and takes 50 to 75 KiB. An HTTP connection's buffer grows only if there is room for that.

**Test.** `connections_stay_open_only_while_they_fit_in_the_budget_and_requests_are_answered_all_the_same` in `testing/program/api/many_clients.rs`.

**Cost.** Each GiB of budget keeps about 9,000 producers connected, and further ones connect for each batch. It has room for about 4,000 sessions. Each answer of over 4 KiB over the PostgreSQL protocol allocates its buffer.

**Review.** Idle connections and subscriptions stayed within their room. Requests that stop in their headers or their bodies did not, which was [found-473](bug-found-473-unfinished-requests.md).
