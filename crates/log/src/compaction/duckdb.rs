//! A script that gives DuckDB a view of each table, so that nobody needs DeltaFlow to get at their data.
//!
//! A table's folder also holds files that have been replaced but that an earlier snapshot still needs, so a glob over
//! it would count some rows twice. Each file has the names that the columns had when it was written, so the script names
//! them again by position.

use std::collections::{BTreeMap, BTreeSet};

use deltaflow_model::{Table, TableId};
use itertools::Itertools;

use super::file_store::PARQUET;
use super::table_files::TableFiles;
use crate::{BlobName, Position};

pub(super) fn script(tables: &BTreeMap<TableId, TableFiles>, position: &Position) -> String {
    let names = distinct(position.catalog.tables().map(|table| &*table.name));
    let view = |(table, name): (&Table, &String)| {
        let (files, others): (Vec<_>, Vec<_>) =
            tables.get(&table.id)?.row_files().partition(|blob| blob.extension() == PARQUET);
        let columns = distinct(table.fields.iter().map(|field| &*field.name));
        let unexpired = table.event_time.zip(table.expired_through(position.time));
        let filter = unexpired.map(|(column, through)| format!(" WHERE epoch_us({}) > {}", columns[column], through.0));
        let reader = format!("table_{}_file", table.id.0);
        let mut script = String::from_iter(others.iter().map(|blob| {
            format!("SELECT 'A view lacks the rows of {blob}, whose values Parquet cannot hold.' AS warning;\n")
        }));
        if !files.is_empty() {
            // A column that was added lately may be in no file.
            let nulls = columns.iter().map(|column| format!("NULL AS {column}")).join(", ");
            let union = format!("({}\n  UNION ALL BY NAME (SELECT {nulls} WHERE false))", union(&reader, &files));
            let columns = columns.join(", ");
            let filter = filter.unwrap_or_default();
            script += &format!(
                "CREATE OR REPLACE MACRO {reader}(path) AS TABLE FROM read_parquet(path) AS file({columns});\n"
            );
            let rows = without_tombstones(table, format!("FROM {union}{filter}"));
            script += &format!("CREATE OR REPLACE VIEW {name} AS {rows};\n");
        }
        Some(script)
    };
    let views: String = position.catalog.tables().map(|table| &**table).zip(&names).filter_map(view).collect();
    format!(
        "-- The tables that had rows at time {}. Run this from the folder that holds `tables`.\n{views}",
        position.time
    )
}

/// Leaves out of the `query` of a table's stored rows the tombstones, and the column that marks them.
fn without_tombstones(table: &Table, query: String) -> String {
    let Some(versioning) = table.versioning else { return query };
    let mark = &distinct(table.fields.iter().map(|field| &*field.name))[versioning.mark];
    format!("SELECT * EXCLUDE ({mark}) FROM ({query}) WHERE {mark} IS NULL")
}

/// A subquery for the rows of these files. It is a balanced tree, since DuckDB limits how deep a query may be.
fn union(reader: &str, files: &[&BlobName]) -> String {
    if let [file] = files {
        return format!("(FROM {reader}('{file}'))");
    }
    let (first, second) = files.split_at(files.len() / 2);
    format!("({}\n  UNION ALL BY NAME {})", union(reader, first), union(reader, second))
}

/// Quotes the `names`. DuckDB ignores case, so one that differs only in case from an earlier one gets a suffix.
fn distinct<'a>(names: impl Iterator<Item = &'a str>) -> Vec<String> {
    let names = names.collect_vec();
    let mut taken: BTreeSet<String> = names.iter().map(|name| name.to_ascii_lowercase()).collect();
    let mut seen = BTreeSet::new();
    let mut free = |name: &str| {
        if seen.insert(name.to_ascii_lowercase()) {
            return name.to_owned();
        }
        let mut suffixed = (2..).map(|number| format!("{name}_{number}"));
        suffixed.find(|name| taken.insert(name.to_ascii_lowercase())).expect("the numbers do not end")
    };
    names.into_iter().map(|name| format!("\"{}\"", free(name).replace('"', "\"\""))).collect()
}
