# A gateway without the server's token was open until it had read the log

**How it showed.** While such a gateway started, a stranger fetched the backup, with the tables' rows.

**Cause.** A gateway is open if it has no token and the catalog has none. Until the log has been read, the catalog is empty. For
the same reason a revoked token could pass while the gateway had only an older catalog.

**Fix.** `Gateway::learn_tokens` waits until the head of the log has been read once. Until then the gateway is not open, and
accepts no token but the server's own, by either protocol.

**Test.** `a_gateway_lets_no_stranger_in_before_it_has_read_the_log` in `testing/program/api/intruders.rs`.

**Cost.** A gateway that has never reached the log answers `unavailable` to all but the server's own token, even for `/metrics`.

**Review.** A server without its own token was started 16 times while clients tried 13 HTTP requests and the PostgreSQL login. They showed no token, revoked ones, the former server token, or a signed token whose signer had been revoked. None was let in. A gateway of a cluster that was restarted while cut off from the log answered 503 to roles' tokens, and 401 to a stranger.
