//! The names of constraints that were given none. A migration that was written for PostgreSQL drops them by its names.

use deltaflow_catalog::{Catalog, full_name, split_name};
use deltaflow_model::Table;
use itertools::Itertools;

/// The longest name that PostgreSQL has.
const MAX_NAME_BYTES: usize = 63;

/// The name for a new `CHECK` of `table`. `column` is the only one that it reads, if there is only one.
pub(super) fn for_check(catalog: &Catalog, table: &Table, column: Option<&str>) -> String {
    first_free(table, column, "check", |name| is_constraint(catalog, table, name))
}

/// The name for a new primary key of `table`, which is also that of an index.
pub(super) fn for_key(catalog: &Catalog, table: &Table) -> String {
    first_free(table, None, "pkey", |name| {
        let relation = full_name(split_name(&table.name).0, name);
        catalog.get(&relation).is_some() || catalog.index(&relation).is_some() || is_constraint(catalog, table, name)
    })
}

/// Whether `table`, or another in its schema, has a constraint with this `name`.
fn is_constraint(catalog: &Catalog, table: &Table, name: &str) -> bool {
    let has_it = |table: &Table| {
        let has_usual_key = || !table.key.is_empty() && name.strip_suffix("_pkey") == Some(split_name(&table.name).1);
        table.checks.contains_key(name) || table.key_name.as_ref().map_or_else(has_usual_key, |key| key == name)
    };
    let is_neighbour = |other: &Table| other.id != table.id && split_name(&other.name).0 == split_name(&table.name).0;
    has_it(table) || catalog.tables().any(|other| has_it(other) && is_neighbour(other))
}

fn first_free(table: &Table, column: Option<&str>, kind: &str, is_taken: impl Fn(&str) -> bool) -> String {
    let endings = [kind.to_owned()].into_iter().chain((1..).map(|number| format!("{kind}{number}")));
    let mut candidates = endings.map(|ending| shortened(split_name(&table.name).1, column, &ending));
    candidates.find(|name| !is_taken(name)).expect("the candidates never end")
}

/// Joins the parts of a name. If it would be too long, the longer of `table` and `column` is cut first.
fn shortened(table: &str, column: Option<&str>, ending: &str) -> String {
    let room = MAX_NAME_BYTES - ending.len() - 1 - usize::from(column.is_some());
    let of_column = column.map_or(0, str::len).min(room.saturating_sub(table.len()).max(room / 2));
    let parts = [(table, room - of_column)].into_iter().chain(column.map(|column| (column, of_column)));
    parts.map(|(part, bytes)| &part[..part.floor_char_boundary(bytes)]).chain([ending]).join("_")
}
