# A row was refused as late for its own `DEFAULT now()`

**How it showed.** A table had a lateness of a second. A batch without times was sent at the end of an outage of 4 s, and got 422 `too_late`, which tells
a producer not to resend. This broke the fix of [http-14](bug-http-14-wrong-clock-dates-default-times.md).

**Cause.** A batch was decoded again only if commit time had leapt by more than 4 s, whatever its table's lateness.

**Fix.** It is also decoded again if a row would be refused for having the time that its defaults were given. The last of its ten decodings is not checked, so a
batch that always takes longer than the lateness is still told why it is refused.

**Test.** `a_batch_is_decoded_again_if_its_default_time_has_become_late_in_a_short_outage` in `crates/log/src/tests/admission.rs`.

**Cost.** A batch that takes longer to decode than its table's lateness is decoded ten times before it is refused.
