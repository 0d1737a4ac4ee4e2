//! Scalar expressions with PostgreSQL's meaning, evaluated a chunk at a time.

mod api;
mod expr;
mod function;

pub use api::*;
pub use expr::Expr;
pub use function::{Comparison, Function};
