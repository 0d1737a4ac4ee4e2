# A revoked token reads with max_staleness

**Who found it.** The manual listed it.

**How it showed.** A gateway that was cut off answered the token for up to a minute after its revocation had returned.

**Cause.** A stale read accepted stale rights too.

**Fix.** A gateway trusts a token for 5 s after it last asked for the head of the log. A revocation returns once every gateway has read it, or after those 5 s. So created tokens make no stale reads in a longer outage.

**Test.** `a_gateway_that_is_cut_off_soon_stops_trusting_tokens_however_stale_they_accept` in `testing/program/api/intruders.rs`.
