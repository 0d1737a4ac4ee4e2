//! The errors that more than one part of the binder raises.

use std::fmt::Display;

use deltaflow_model::{Code, Error, Result};

pub(crate) fn unsupported(what: impl Display) -> Error {
    Error::new(Code::NotSupported, format!("{what} is not supported"))
        .with_hint("docs/reference/sql.md lists the SQL that DeltaFlow accepts.")
}

/// Refuses the first of these features that is present. The parser accepts many that we must not silently ignore.
pub(crate) fn refuse_any(features: &[(bool, &str)]) -> Result<()> {
    features.iter().find(|(present, _)| *present).map_or(Ok(()), |(_, name)| Err(unsupported(name)))
}

pub(crate) fn no_sequences() -> Error {
    unsupported("a sequence, a serial column or an identity column")
        .with_hint("Use a plain integer that the writer supplies, or a uuid with DEFAULT gen_random_uuid().")
}

pub(crate) fn syntax(message: impl Into<String>) -> Error {
    Error::new(Code::Syntax, message)
}

pub(crate) fn too_deep() -> Error {
    too_complex("It nests or chains too many expressions, joins, subqueries or views.")
}

pub(crate) fn too_complex(why: impl Into<String>) -> Error {
    Error::new(Code::TooComplex, "the statement is too complex")
        .with_detail(why)
        .with_hint("Split it into several materialized views, and write long chains of OR as IN (...).")
}
