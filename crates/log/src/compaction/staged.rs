//! Encodes the rows of an [import](crate::import) as compaction would, so that a table that only grows can adopt the files.

use bytes::Bytes;
use deltaflow_ir::Sharding;
use deltaflow_model::{Chunk, Table};

use super::file_store::{CHANGES, PARQUET, encode_changes};
use super::packing::FilePacking;
use super::periods::Periods;
use super::size::{RowSizes, estimate};
use super::slot_groups;
use crate::import::StagedFile;
use crate::{BlobName, Position};

/// The files that hold `rows`, each of at most `max_weight`. `path` gives the path of the file that has some number.
///
/// Unless the table only grows, the rows of each key keep their order, and expired ones stay since they replace others.
pub(crate) fn encode_staged_files(
    table: &Table,
    position: &Position,
    rows: &Chunk,
    sharding: Sharding,
    max_weight: usize,
    path: impl Fn(usize) -> String,
) -> Vec<(StagedFile, Bytes)> {
    let periods = Periods::new(table, position);
    let in_order = || RowSizes::of(&table.fields, rows).files(rows.positions()).into_iter().map(|it| rows.slice(it));
    let lots: Vec<Chunk> = match table.only_grows() {
        true => periods.split(table, rows).iter().map(|positions| rows.gather(positions)).collect(),
        false => in_order().collect(),
    };
    let encode = |(number, rows): (usize, Chunk)| {
        let groups = slot_groups::count(table, rows.len(), sharding.leaves);
        let packing = FilePacking::choose(table, &rows, rows.positions().collect(), groups, table.only_grows());
        let (extension, is_grouped, content) = match packing.encode(&table.fields) {
            Ok(content) => (PARQUET, packing.is_grouped(), content),
            Err(_) => (CHANGES, false, encode_changes(&rows)),
        };
        let file = StagedFile {
            blob: BlobName::new(&path(number), extension, &content),
            rows: rows.len(),
            weight: rows.weight(),
            bytes: estimate(&table.fields, &rows),
            stored_bytes: content.len(),
            newest: periods.newest(&rows),
            is_grouped,
        };
        (file, content)
    };
    lots.iter().flat_map(|lot| lot.pieces(max_weight)).filter(|rows| !rows.is_empty()).enumerate().map(encode).collect()
}
