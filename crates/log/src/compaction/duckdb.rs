//! A script that gives DuckDB a view of each table, so that nobody needs DeltaFlow to get at their data.
//!
//! A table's folder also holds files that have been replaced but that an earlier snapshot still needs, so a glob over
//! it would count some rows twice. Each file has the names that the columns had when it was written, so the script names
//! them again by position. [Deferred](super::deferred) changes are not in Parquet, so a backup exports them, and its script
//! applies them.
//!
//! Invariant: a view has exactly its table's rows, or every query of it fails. See `journal/a-backup-read-by-duckdb.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use deltaflow_model::{Chunk, Result, Table, TableId};
use itertools::Itertools;

use super::file_store::{self, PARQUET};
use super::net::{KeySpan, NetChanges};
use super::packing::FilePacking;
use super::parquet;
use super::table_files::TableFiles;
use super::versioned::VersionedChanges;
use crate::tasks::offload;
use crate::{BlobName, Position};

/// The folder of a backup that holds the exported changes. A restore does not need it.
const EXPORTS: &str = "duckdb";
/// Changes are netted up to this size at a time, which is as much as a key range usually defers.
const STEP_BYTES: usize = 128 << 20;

const HAS_DEFERRED: &str = "it has changes that are not in Parquet yet. Take a backup, and read that";
const IS_PURGING: &str = "its files still hold purged rows. Take a backup, and read that";
const HAS_UNFIT: &str = "it has values that Parquet cannot hold. Query it in DeltaFlow";

/// The deferred changes of one table, as Parquet files.
#[derive(Default)]
pub(super) struct ExportedChanges {
    /// The steps by which the changes apply, in order.
    steps: Vec<ExportedStep>,
    has_unfit_values: bool,
}

/// Removes some keys, or one copy of each of some rows if the table has no key, and then adds some rows.
#[derive(Default)]
struct ExportedStep {
    removed: Vec<BlobName>,
    added: Vec<BlobName>,
}

impl ExportedChanges {
    /// Exports the changes that these `files` of a `table` defer. Key ranges have no row in common, so they share their steps.
    pub(super) async fn write(
        table: &Arc<Table>,
        files: &TableFiles,
        get: impl AsyncFn(&BlobName) -> Result<Bytes>,
        put: impl AsyncFn(&BlobName, Bytes) -> Result<()>,
    ) -> Result<Self> {
        let mut exported = Self::default();
        for parts in files.deferred_in_turns() {
            let first_step = exported.steps.len();
            for blobs in parts {
                let mut step = first_step;
                let mut changes = Vec::new();
                for (at, &blob) in blobs.iter().enumerate() {
                    changes.push(table.fit(file_store::decode(table, blob, get(blob).await?).await?));
                    if at + 1 == blobs.len() || changes.iter().map(Chunk::value_bytes).sum::<usize>() >= STEP_BYTES {
                        let first = blobs[at + 1 - changes.len()];
                        let effect = net_effect(table, std::mem::take(&mut changes), (files, first), &get).await?;
                        exported.add(step, table, effect, &put).await?;
                        step += 1;
                    }
                }
            }
        }
        Ok(exported)
    }

    /// Writes the rows that an `effect` removes and those that it adds as a part of this `step`.
    async fn add(
        &mut self,
        step: usize,
        table: &Arc<Table>,
        effect: [Chunk; 2],
        put: impl AsyncFn(&BlobName, Bytes) -> Result<()>,
    ) -> Result<()> {
        let folder = format!("{EXPORTS}/{}", table.id.0);
        let table = table.clone();
        let encode = move || {
            let encode = |rows: Chunk| {
                let packing = FilePacking::plain(rows);
                let encode = || parquet::encode(&table.fields, &packing.rows, &packing.encodings);
                (!packing.rows.is_empty()).then(encode).transpose()
            };
            effect.map(encode)
        };
        let [Ok(removed), Ok(added)] = offload(encode).await else {
            self.has_unfit_values = true;
            return Ok(());
        };
        self.steps.resize_with(self.steps.len().max(step + 1), ExportedStep::default);
        let step = &mut self.steps[step];
        for (stem, bytes, blobs) in [("removed", removed, &mut step.removed), ("added", added, &mut step.added)] {
            if let Some(bytes) = bytes {
                let blob = BlobName::new(&format!("{folder}/{stem}"), PARQUET, &bytes);
                put(&blob, bytes).await?;
                blobs.push(blob);
            }
        }
        Ok(())
    }
}

/// The rows that `changes` remove, and those that they then add. They begin with the `first` of the table's `files`, and if
/// they have versions, they must be judged by the files before that.
async fn net_effect(
    table: &Arc<Table>,
    changes: Vec<Chunk>,
    (files, first): (&TableFiles, &BlobName),
    get: impl AsyncFn(&BlobName) -> Result<Bytes>,
) -> Result<[Chunk; 2]> {
    let owned = table.clone();
    if table.versioning.is_none() {
        let effect = move || {
            let net = NetChanges::of(&owned, &Chunk::concat(&changes));
            let replaced = net.added.filter(|_| !owned.key.is_empty());
            [Chunk::concat(&[net.unused_deletes(), replaced]), net.added]
        };
        return Ok(offload(effect).await);
    }
    let (hits, changes) = offload(move || {
        let changes = Chunk::concat(&changes);
        (KeySpan::hit_by(&owned, &changes), Arc::new(VersionedChanges::of(&owned, changes)))
    })
    .await;
    for blob in Vec::from_iter(files.blobs_among(hits).take_while(|&blob| blob != first)) {
        let rows = file_store::decode(table, blob, get(blob).await?).await?;
        let changes = changes.clone();
        offload(move || changes.meet(&rows)).await;
    }
    Ok(offload(move || [changes.displacing(), changes.added()]).await)
}

/// The script for the `tables` at `position`, given the changes of those that have been `exported`.
pub(super) fn script(
    tables: &BTreeMap<TableId, TableFiles>,
    exported: &BTreeMap<TableId, ExportedChanges>,
    position: &Position,
) -> String {
    let names = distinct(position.catalog.tables().map(|table| &*table.name));
    let no_files = TableFiles::default();
    let mut script =
        format!("-- The tables at time {}. Run this from the folder that holds `tables`.\n", position.time);
    for (table, name) in position.catalog.tables().zip(&names) {
        let files = tables.get(&table.id).unwrap_or(&no_files);
        let exported = exported.get(&table.id);
        let columns = distinct(table.fields.iter().map(|field| &*field.name));
        // This gives every column a type, although one that was added lately may be in no file.
        let all = |value: &str| {
            let typed = |(column, ty)| format!("{value}::{} AS {column}", parquet::type_in_duckdb(ty));
            columns.iter().zip(table.fields.iter().map(|field| field.ty)).map(typed).join(", ")
        };
        let nulls = all("NULL");
        if let Some(obstacle) = obstacle(files, exported) {
            let message = format!("cannot read the table {name}: {obstacle}").replace('\'', "''");
            // Each column fails too, or DuckDB would answer a filter on it without looking at the row.
            let error = format!("error('{message}')");
            script += &format!("CREATE OR REPLACE VIEW {name} AS SELECT {} WHERE {error};\n", all(&error));
            continue;
        }

        let reader = format!("table_{}_file", table.id.0);
        let read = |files: Vec<&BlobName>| {
            let selects = files.iter().map(|file| format!("(FROM {reader}('{file}'))"));
            union(&Vec::from_iter([format!("(SELECT {nulls} WHERE false)")].into_iter().chain(selects)))
        };
        let mut rows = read(files.row_files().collect());
        let key = table.key.iter().map(|&column| &columns[column]).join(", ");
        for ExportedStep { removed, added } in exported.iter().flat_map(|exported| &exported.steps) {
            let removed = read(removed.iter().collect());
            let kept = match table.key.is_empty() {
                true => format!("({rows}\n  EXCEPT ALL {removed})"),
                false => format!("(FROM {rows} AS earlier\n  ANTI JOIN {removed} AS removed USING ({key}))"),
            };
            rows = union(&[kept, read(added.iter().collect())]);
        }
        let unexpired = table.event_time.zip(table.expired_through(position.time));
        let filter = unexpired.map(|(column, through)| format!(" WHERE epoch_us({}) > {}", columns[column], through.0));
        let columns = columns.join(", ");
        script +=
            &format!("CREATE OR REPLACE MACRO {reader}(path) AS TABLE FROM read_parquet(path) AS file({columns});\n");
        let rows = without_tombstones(table, format!("FROM {rows}{}", filter.unwrap_or_default()));
        script += &format!("CREATE OR REPLACE VIEW {name} AS {rows};\n");
    }
    script
}

/// Leaves out of the `query` of a table's stored rows the tombstones, and the column that marks them.
fn without_tombstones(table: &Table, query: String) -> String {
    let Some(versioning) = table.versioning else { return query };
    let mark = &distinct(table.fields.iter().map(|field| &*field.name))[versioning.mark];
    format!("SELECT * EXCLUDE ({mark}) FROM ({query}) WHERE {mark} IS NULL")
}

/// Why no view can have exactly the rows of a table that has these `files`.
fn obstacle(files: &TableFiles, exported: Option<&ExportedChanges>) -> Option<&'static str> {
    if files.row_files().any(|blob| blob.extension() != PARQUET) || exported.is_some_and(|it| it.has_unfit_values) {
        Some(HAS_UNFIT)
    } else if files.is_purging() {
        Some(IS_PURGING)
    } else {
        (exported.is_none() && files.blobs().count() > files.row_files().count()).then_some(HAS_DEFERRED)
    }
}

/// A subquery for the rows of all these `subqueries`. It is a balanced tree, since DuckDB limits how deep a query may be.
fn union(subqueries: &[String]) -> String {
    if let [subquery] = subqueries {
        return subquery.clone();
    }
    let (first, second) = subqueries.split_at(subqueries.len() / 2);
    format!("({}\n  UNION ALL BY NAME {})", union(first), union(second))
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
