//! The words that PostgreSQL's tools expect to see in quotes when they are names.

use deltaflow_model::{Type, Value};
use deltaflow_scalar::postgres::RESERVED;

use crate::bind::Query;
use crate::show::answer;

/// `pg_get_keywords()`.
pub(crate) fn keywords() -> Query {
    let rows = RESERVED.split(' ').map(|word| [word, "R"].map(Value::from));
    answer([("word", Type::Text), ("catcode", Type::Text)], rows)
}
