//! Analyses expressions of `now()`, to find when their values change. See `journal/planning-now.md`.
//!
//! A *turning point* is an instant at which a comparison with `now()` can change its result. `solve.rs` restates
//! comparisons in terms of their turning points, which `invert.rs` computes. If they cannot be computed, `grain.rs`
//! finds how often the expression must be evaluated again.

mod grain;
mod invert;
mod micros;
mod solve;

pub(crate) use self::grain::{is_in_odd_zone, read_clock};
pub(crate) use self::micros::{instant, offset_from_column, split_offset};
pub(crate) use self::solve::{Bound, solve_for_now, turning_points};
