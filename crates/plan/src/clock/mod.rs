//! Analyses expressions of `now()`, to find when their values change. See `journal/planning-now.md`.
//!
//! A *turning point* is an instant at which a comparison with `now()` can change its result, or begin or cease to
//! fail. `solve.rs` restates comparisons in terms of their turning points, which `invert.rs` computes, and `doubt.rs`
//! finds the rows that need more of them, as `zones.rs` does for time zones.
//! If they cannot be computed, `grain.rs` finds how often the expression must be
//! evaluated again.

mod doubt;
mod grain;
mod invert;
mod micros;
mod numbers;
mod solve;
mod zones;

pub(crate) use self::doubt::{ClockDoubt, doubts};
pub(crate) use self::grain::{is_in_odd_zone, read_clock, read_clock_everywhere};
pub(crate) use self::invert::is_instant;
pub(crate) use self::micros::{as_span, as_timestamp, instant, next_tick, offset_from_column, split_offset, whole};
pub(crate) use self::solve::{Bound, solve_for_now, solve_within_range, turning_points};
