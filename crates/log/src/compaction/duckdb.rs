//! A script that gives DuckDB a view of each table, so that nobody needs DeltaFlow to get at their data.
//!
//! A table's folder also holds files that have been replaced but that an earlier snapshot still needs, so a glob over
//! it would count some rows twice.

use std::collections::BTreeMap;

use deltaflow_model::{Table, TableId};
use itertools::Itertools;

use super::table_files::TableFiles;
use crate::Position;

pub(super) fn script(tables: &BTreeMap<TableId, TableFiles>, position: &Position) -> String {
    let view = |table: &Table| {
        let files = tables.get(&table.id)?.parquet().map(|blob| format!("\n  '{blob}'")).join(",");
        let unexpired = table
            .event_time
            .zip(table.expired_through(position.time))
            .map(|(column, through)| format!(" WHERE epoch_us({}) > {}", quote(&table.fields[column].name), through.0));
        let name = quote(&table.name);
        let filter = unexpired.unwrap_or_default();
        (!files.is_empty()).then(|| {
            format!("CREATE OR REPLACE VIEW {name} AS FROM read_parquet([{files}\n], union_by_name = true){filter};\n")
        })
    };
    let views: String = position.catalog.tables().filter_map(|table| view(table)).collect();
    format!(
        "-- The tables that had rows at time {}. Run this from the folder that holds `tables`.\n{views}",
        position.time
    )
}

fn quote(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}
