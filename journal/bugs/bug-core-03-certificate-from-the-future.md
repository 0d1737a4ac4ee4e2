# A jump of the clock left a certificate that nobody accepted

**Found by** the tester of the core (a model).

**How it showed.** The clock of `serve --tls` was a year ahead for five seconds. Afterwards every client got "certificate is not yet valid", and a restart did not help.

**Cause.** The certificate seemed due during the jump, and was renewed with dates from the wrong clock. Renewal looked only at a certificate's end.

**Fix.** A certificate is also renewed if it has yet to begin.

**Test.** `a_certificate_that_is_dated_in_the_future_is_renewed` in `crates/launcher/src/certificates.rs`.
