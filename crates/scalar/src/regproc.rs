//! The functions that a `regproc` can name: those that read and write each type, which `pg_type` lists.
//!
//! Drivers tell types apart by these names, so the names are PostgreSQL's. The OIDs are our own.

use std::sync::LazyLock;

use deltaflow_model::{Code, Error, Result};

use crate::errors;
use crate::postgres::TYPES;

/// The types whose functions have an underscore in their names, as in `date_recv` but `boolrecv`.
const WITH_UNDERSCORE: [&str; 12] = [
    "array",
    "record",
    "enum",
    "numeric",
    "date",
    "time",
    "timestamp",
    "timestamptz",
    "interval",
    "json",
    "jsonb",
    "uuid",
];

/// The names, by OID. The OID 0 stands for no function.
static NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let types = TYPES.iter().map(|known| known.name).filter(|name| !name.starts_with('_'));
    let functions = types.chain(["record", "array", "enum"]).flat_map(functions_of);
    ["-".into()].into_iter().chain(functions).collect()
});

/// The names of the functions that read and write a type as text, and then of those that do so in binary.
pub fn functions_of(type_name: &str) -> [String; 4] {
    let separator = if WITH_UNDERSCORE.contains(&type_name) { "_" } else { "" };
    ["in", "out", "recv", "send"].map(|action| format!("{type_name}{separator}{action}"))
}

pub(crate) fn name_of(oid: i64) -> Option<&'static str> {
    NAMES.get(usize::try_from(oid).ok()?).map(String::as_str)
}

pub(crate) fn oid_of(name: &str) -> Result<i64> {
    let bare = name.strip_prefix("pg_catalog.").unwrap_or(name);
    let missing = || Error::new(Code::UndefinedFunction, format!("function {} does not exist", errors::quoted(name)));
    NAMES.iter().position(|known| known == bare).map(|oid| oid as i64).ok_or_else(missing)
}
