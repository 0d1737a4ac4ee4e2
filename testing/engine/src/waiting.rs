//! Waits that fail the test instead of hanging it.

use std::time::Duration;

/// No wait of a passing test comes near this, even on a slow machine.
pub const DEADLINE: Duration = Duration::from_mins(5);

/// Evaluates a condition, which may `.await`, until it is false. It panics if that takes longer than [`DEADLINE`].
#[macro_export]
macro_rules! wait_while {
    ($condition:expr) => {{
        let began = ::std::time::Instant::now();
        while $condition {
            assert!(began.elapsed() < $crate::waiting::DEADLINE, "this still holds: {}", stringify!($condition));
        }
    }};
}
