# A revoked token reads with max_staleness

**Who found it.** The manual listed it.

**How it showed.** A gateway that was cut off answered the token for up to a minute after its revocation had returned.

**Cause.** A stale read accepted stale rights too.

**Fix.** A gateway trusts a token for 5 s after it last asked for the head of the log. A revocation returns once every gateway has read it, or after those 5 s.

**Cost.** Created tokens make no stale reads once their gateway has lacked the log for 5 s. That weakens no promise: `max_staleness` promises a read that is recent enough or a refusal, whereas the contract says that a token reads nothing
once its revocation has returned. Keeping both would make every revocation take a minute while any gateway is down.

**Test.** `a_gateway_that_is_cut_off_soon_stops_trusting_tokens_however_stale_they_accept` in `testing/program/api/intruders.rs`.
