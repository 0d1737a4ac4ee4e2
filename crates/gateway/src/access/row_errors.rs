//! Keeps the error of a row from telling a role what it may not read.
//!
//! Such an error can quote any value of any table behind a view, or name the table and its source. So a role gets its code,
//! and only those words of it that are known to be the engine's own.

use std::collections::BTreeSet;

use deltaflow_catalog::{Catalog, Item, Privilege, View};
use deltaflow_model::Error;

use super::Principal;
use crate::Gateway;

/// What a role is told of a row's error, if nothing else can be.
const SOME_ROW_ERROR: &str = "a row causes an error";
const REFUSED_ROWS: &str = "a table that is read lacks rows that its source has refused";
/// The beginnings of messages that are kept. What follows them may be a row's value.
const OWN_WORDS: [&str; 11] = [
    "division by zero",
    "smallint out of range",
    "integer out of range",
    "bigint out of range",
    "numeric field overflow",
    "timestamp out of range",
    "date out of range",
    "interval out of range",
    "invalid input syntax",
    "value too long",
    "more than one row returned by a subquery used as an expression",
];

impl Gateway {
    /// The `error` of a read of these `names` in `catalog`, as the caller may see it.
    pub(crate) fn as_seen_by(
        &self,
        caller: &Principal,
        catalog: &Catalog,
        names: &BTreeSet<String>,
        error: Error,
    ) -> Error {
        if caller.limited().is_none() || !is_row_error(&error) {
            return error;
        }
        let views = names.iter().filter_map(|name| catalog.get(name).and_then(Item::as_view));
        let mut tables = views.flat_map(|view| catalog.tables_read_by(view));
        let sees_all = self.rights(caller).is_ok_and(|it| tables.all(|table| it.may(Privilege::Select, &table.name)));
        match without_values(&error.message) {
            message if message == error.message || sees_all && message != REFUSED_ROWS => error,
            message => Error::new(error.code, message).with_hint("An administrator can see the whole error."),
        }
    }
}

/// What a role sees of a row's error in its live `query`. That must not follow its grants, which may change before the error is
/// retracted. It may read every table that the query reads directly.
pub(crate) fn as_seen_in_query<'a>(query: &View, message: &'a str) -> &'a str {
    let concealed = without_values(message);
    if concealed == REFUSED_ROWS || query.relation.views().next().is_some() { concealed } else { message }
}

/// Whether an expression may have raised `error` for a row.
pub(crate) fn is_row_error(error: &Error) -> bool {
    matches!(&error.code.sqlstate()[..2], "21" | "22" | "P0")
}

/// What can be said of a row's error with this `message`, without any value or name.
pub(crate) fn without_values(message: &str) -> &'static str {
    if message.starts_with("table \"") && message.contains(" that source \"") {
        return REFUSED_ROWS;
    }
    OWN_WORDS.into_iter().find(|words| message.starts_with(words)).unwrap_or(SOME_ROW_ERROR)
}

#[test]
fn the_error_of_a_refused_row_loses_the_names_of_its_table_and_its_source() {
    let raised = r#"table "layoffs" lacks 1 row that source "hr" has refused; see why in "hr_refused", and mend it"#;
    assert_eq!(without_values(raised), REFUSED_ROWS);
}
