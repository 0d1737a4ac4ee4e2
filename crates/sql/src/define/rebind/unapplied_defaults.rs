//! Drops the defaults that a PostgreSQL source never applies, which releases before 0.4.0 let a replicated table have.

use deltaflow_catalog::Catalog;
use deltaflow_model::Table;

use crate::define::alter::is_left_null_by_source;

/// The table without the default of any column that its source leaves null. The operator is told of each.
pub(super) fn without_unapplied_defaults(catalog: &Catalog, table: &Table, warnings: &mut Vec<String>) -> Table {
    let mut kept = table.clone();
    for (column, rule) in kept.defaults.extract_if(.., |&column, _| is_left_null_by_source(catalog, table, column)) {
        warnings.push(format!(
            "the default {} of column \"{}\" of table \"{}\" is dropped: the column is not published, so its source \
             leaves it null",
            rule.sql, table.fields[column].name, table.name
        ));
    }
    kept
}
