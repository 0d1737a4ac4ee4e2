# One signed page could take all its signer's connections

**How it showed.** With a `RATE LIMIT` on the signer's role, a page kept every connection that was refused for the rate, also
after its token had expired.

**Cause.** The connection was counted against the signer before the rate was checked, and was closed only if the request was
admitted.

**Fix.** The connection is counted last. One that is refused has proved nothing, and is closed like any stranger's.

**Test.** `a_page_that_is_refused_for_its_rate_keeps_none_of_its_signers_connections` in `testing/program/api/intruders.rs`.

**Cost.** None.

**Review.** With and without a `RATE LIMIT`, a page opened 45 connections against its signer's limit of 30. It used an old `after`, an unknown option, `HEAD`, `POST`, `OPTIONS` or a body that never came. Another page could subscribe a second later in every case.
