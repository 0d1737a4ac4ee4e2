//! Scalar expressions with PostgreSQL's semantics, evaluated a chunk at a time.
//!
//! The binder builds an [`Expr`] through [`Signature`] and [`Expr::cast`], the planner analyses and rewrites it, and a
//! worker runs it as part of a [`Map`]. A row that fails is reported with its error, and the other rows are unaffected.
//! The modules [`text`] and [`binary`] parse and print values.

mod aggregate;
pub mod array;
pub mod binary;
mod calendar;
mod cost;
mod display;
pub mod drift;
mod errors;
mod eval;
mod expr;
mod fallible;
mod fold;
pub mod footprint;
mod function;
pub mod infinity;
mod interval;
mod json;
mod letters;
mod list;
mod map;
pub mod meter;
mod nulls;
mod numeric;
pub mod postgres;
pub mod preemption;
mod record;
mod regex;
mod regproc;
pub mod rules;
mod session_zone;
pub mod stored_forms;
pub mod text;
mod types;
mod typing;
pub mod work;
mod zones;

pub use aggregate::{INTEGER_SUM_TYPE, sum_integers, sum_numeric_ranges, sum_numerics};
pub use calendar::{TIMESTAMPS, Unit};
pub use cost::Cost;
pub use eval::{compiled_patterns, fit_patterns_to, with_fresh_patterns};
pub use expr::Expr;
pub use function::{
    ArrayFunction, BytesFunction, Comparison, Function, JsonFunction, ListFunction, MathFunction, SumFunction,
    TextFunction, TimeFunction,
};
pub use interval::Interval;
pub use letters::unicode_digest;
pub use list::list;
pub use map::{Map, Mapped, PreparedMap};
pub use numeric::MAX_PRECISION;
pub use session_zone::SessionZone;
pub use types::check_range;
pub use typing::{Coercion, Signature, common_type};
pub use zones::zone_rules_version;

#[cfg(test)]
mod tests;
