//! Builds relations out of named columns. This module does not depend on SQL's syntax.
//!
//! A `Relation` numbers its columns by position, which shifts with every operator. The binder names them by
//! [`Variable`] instead, and [`LogicalRows`] turns names into positions as each operator is added. A variable that the
//! operator's input lacks stays *free*. A correlated subquery is a relation with free variables, and [`decorrelate`]
//! removes them when the subquery is joined to the rows that define them.
//!
//! Invariant: the relation of a whole statement has no free variable.

mod cardinality;
pub(crate) mod decorrelate;
mod drift;
pub(crate) mod equality;
mod meaning;
mod rows;
mod size;
mod skipping;
pub(crate) mod time_windows;
pub(crate) mod window;

pub(crate) use cardinality::{at_most_one_row, exactly_one_row};
pub(crate) use drift::limit_drift;
pub(crate) use meaning::meaning_of;
pub(crate) use rows::{
    LogicalRows, Variable, can_fail, free_variables, parts_reading_clock, position_or_push, project,
};
pub(crate) use size::{check_dimensions, check_size, size};
pub use skipping::skipping_errors;
