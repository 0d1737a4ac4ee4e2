# A server that started with its clock behind followed any jump

**How it showed.** `serve` started with its clock a minute behind. The clock was then a day ahead for one second, and every
row expired.

**Cause.** While the clock was behind the last tick there was no estimate, and the first reading that was not behind was
believed.

**Fix.** The estimate starts from the last tick. One correction of up to a minute beyond it is followed at once, which allows
for a reboot. A larger one is refused with a warning, like any other step.

**Test.** `a_jump_is_not_followed_after_a_start_with_the_clock_behind` in `crates/log/src/clock.rs`.

**Cost.** A server that starts with its clock behind after a longer outage needs a restart once the clock is set, or else
catches up gradually.
