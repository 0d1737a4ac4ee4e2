# A revoked token went on reading with `max_staleness`

**How it showed.** At a gateway that had lost only the log, a revoked token read rows that were written after its revocation.

**Cause.** A stale read took its rights from the gateway's last catalog, and its rows from the workers' latest time.

**Fix.** The answer is held back until the gateway has read the log up to the answer's time, and the token's rights are then
checked again (`crates/gateway/src/access/stale_reads.rs`). An error may quote a row, so it waits for the head of the log. After a
second the read fails as `unavailable`.

**Test.** `a_stale_read_shows_a_revoked_token_nothing_from_after_its_revocation` in `testing/program/api/intruders.rs`.

**Cost.** A gateway that has lost the log but not the workers no longer answers the stale reads of any token but the server's own.

**Review.** A gateway was cut off from the log. Two tokens were then dropped, one of them an administrator's, and a third lost its grants. Each made 20 kinds of read by both protocols, among them pages, prepared lookups, cursors, `COPY` and reads whose errors quote a row, and held two subscriptions. None was shown a later row. Since [found-154](bug-found-154-stale-read-after-a-swap.md), the server's own token is refused there too.
