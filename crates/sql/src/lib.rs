//! Turns SQL text and a catalog into statements, by PostgreSQL's rules for names, types and errors.
#![allow(dead_code, clippy::todo)]

mod errors;
mod names;
mod parse;
mod statement;

use deltaflow_model::{CommitTime, Result, Type, Value};
use deltaflow_plan::Catalog;
pub use parse::{Parsed, parse};
pub use statement::{Description, Session, Source, Statement};

impl Parsed {
    /// Infers the types of the parameters that `declared` leaves open, and of the answer.
    pub fn describe(&self, _catalog: &Catalog, _declared: &[Option<Type>]) -> Result<Description> {
        todo!()
    }

    /// `now` is what `now()` means to an `INSERT`, and to a query that reads no table.
    pub fn bind(&self, _catalog: &Catalog, _parameters: &[(Value, Type)], _now: CommitTime) -> Result<Statement> {
        todo!()
    }
}
