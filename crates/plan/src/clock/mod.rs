//! Solves comparisons for `now()`: at which instants can `date_trunc('day', now()) - interval '1 hour' > #2` turn?
//!
//! `moving > fixed` is `moving >=` the next value after `fixed`, so one query is enough: when does `moving` reach a
//! value? `crossings.rs` answers it, and `grain.rs` is for where it can't. See `journal/planning-now.md`.

mod grain;
mod invert;
mod micros;
mod solve;

pub(crate) use self::grain::read_clock;
pub(crate) use self::micros::{instant, offset_from_column};
pub(crate) use self::solve::{Bound, solve_for_now, turning_points};
