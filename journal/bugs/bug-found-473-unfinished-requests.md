# Unfinished requests were not counted

**How it showed.** Under `--memory 256MiB`, 5,000 connections that each sent 70 kB of headers and stopped took a server without a token to 478 MiB.
A role with `CONNECTION LIMIT 20000` took one to 531 MiB with 5,000 such requests that stopped in their bodies, and to 593 MiB with 14,000 that had short headers.
The PostgreSQL port had the same gap after a login, where sessions that stopped in messages of 250 kB reached 312 MiB. Before a login it was bounded already.

**Cause.** [found-320](bug-found-320-idle-connections.md) charged a connection when it was answered or subscribed. Until then only its body's bytes counted, and not its task or its buffer.
A PostgreSQL message of up to 256 KiB was free.

**Fix.** At every moment a connection is now either charged or may be evicted (`crates/gateway/src/request_memory.rs`).

- A request is charged as soon as its token is known, to a room of a quarter of the budget. One that does not fit gets 429. A limited token leaves free as much as it holds,
  and batches leave a sixteenth to other requests. A request that has been charged is never ended to make room, so one that waits for backpressure keeps its place.
- A refused request keeps its slot among the unauthenticated connections, so one that stalls while its body is thrown away can be evicted.
  On a server without a token, a new connection gives up that slot only once it has been charged.
- Headers come before the token, so refusing long ones would let a stranger keep out everyone's. Instead a limited number of connections may be in the middle of over 8 KiB of headers
  without a charge, and one more closes the oldest of the address that has the most. A request on a connection that has been evicted is not begun.
- A PostgreSQL message of over 16 KiB is charged to the same room while it arrives.

These are the peaks of a debug build under 256 MiB, in MiB.

| what stalls | before | after |
| --- | --- | --- |
| 5,000 requests in 70 kB of headers, with no token | 479 | 74 |
| 10,000 bodies, with no token | 427 | 138 |
| 10,000 bodies of one limited token | 427 | 67 |
| 5,000 bodies of one limited token, after 70 kB of headers | 533 | 89 |
| 2,300 idle connections that then send 70 kB of headers | 252 | 91 |
| up to 1,500 PostgreSQL messages of 250 kB | 312 | 89 |
| up to 1,500 PostgreSQL messages of 1 MB | 277 | 150 |

**Test.** In `testing/program/api/unfinished_requests.rs`: `unfinished_batches_are_refused_beyond_their_room_and_keep_out_no_other_token`, `connections_that_stop_in_long_headers_make_way_for_others`
and `postgres_messages_that_stop_arriving_are_refused_beyond_their_room`.

**Cost.** Each GiB of budget has room for about 10,000 requests at once on connections that stay open, or 5,000 on new ones, and one limited token for a little under half of that. Further ones get 429.
A PostgreSQL session whose long message finds no room is ended, as it already was for one of over 256 KiB. Clients without limits are not told apart, so on a server without a token,
or with an administrator's, stalled requests can get 429 for everyone. The time that the charge adds to a request was not measured.
Two kinds of ordinary client are now cut off before anything is carried out, and have to connect again. Under 256 MiB and without a token, 742 of 4,000 connections that were opened long before their first request were closed.
Beside 1,600 open connections, so were 237 of 400 that all paused at once in 12 kB of headers.

**Review.** Under 256 MiB, with no token, an administrator's and a limited one, we ran crowds of up to 5,000 new connections, pipelined batches, `Expect: 100-continue`, refused bodies and subscriptions on which the client keeps writing.
With an administrator's token we also ran TLS. The table always held exactly what was acknowledged, and thousands of abandoned requests left the room as large as before. Crowds now get some 429s, as the cost says.
Two limited tokens that took all they could kept out neither a third token's nor an administrator's batches, `COPY` or long statements.
Marrow at 50,000 scans a second in 1 GiB had no request refused, even from 5,000 producers. The fault `hostile-tokens` passed, as did 17 earlier reproductions about the gateway's limits.
The review found the two costs above, and one regression, which was [found-630](bug-found-630-strangers-evict-long-headers.md).
