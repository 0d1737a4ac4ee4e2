//! Gives calls, casts and literals their types, by the rules in the "Type Conversion" chapter of PostgreSQL's manual.

mod array;
mod cast;
mod constants;
mod forms;
mod json;
mod local;
mod missing;
mod numeric;
mod overload;
mod pattern;
mod signature;
mod special;
mod time;

pub use cast::{Coercion, common_type};
pub use signature::Signature;
