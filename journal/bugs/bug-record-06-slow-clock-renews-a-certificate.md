# A clock that was over a year behind replaced a sound certificate

**Found by** the tester of the fixes (a model).

**How it showed.** Clients got an expired certificate until the clock was set.

**Cause.** The fix of core-03 renews a certificate that has yet to begin, and cannot tell which clock was the wrong one.

**Fix.** It need not tell. An automatic renewal covers the old certificate's dates as well as its own, so it is valid by both clocks. The subject states how far a renewal reaches, so that this does not grow.

**Test.** `a_renewal_by_a_wrong_clock_leaves_a_certificate_that_is_valid_by_the_right_one` in `crates/launcher/src/certificates.rs`.

**Cost.** A certificate that was renewed while the clock was ahead lasts that much longer, unless the operator renews it.
