# One token's subscriptions locked out every other token, and the administrators

**How it showed.** Under `--memory 256MiB`, a role with `CONNECTION LIMIT 20000`, as the guide gives a website, opened 2,978 subscriptions. Every other token's subscription then got 429,
and the server's own token could not log in by the PostgreSQL protocol. The fix of [found-320](bug-found-320-idle-connections.md) had caused this.

**Cause.** The room for connections went to whoever came first.

**Fix.** Limited and signed tokens leave a thirty-second of the room to administrators. Besides that, each leaves free about as much as it holds, up to an eighth.

**Test.** `one_tokens_subscriptions_leave_room_for_other_tokens_and_all_leave_room_for_an_administrator` in `testing/program/api/many_clients.rs`.

**Cost.** One token can have about 10,000 subscribers for each GiB, where it could have 12,000.

**Review.** Under 256 MiB, one token opened subscriptions until it was refused, at 2,513. Another token could still subscribe, and the administrator could log in.
