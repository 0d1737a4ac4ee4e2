//! Keeps the rows of a table's file in ranges of routing slots, so that a shard fetches and decodes only its own.
//!
//! Each range is a row group of an ordinary Parquet file, whose metadata lists the ranges. Any number of shards can read it, since
//! a shard's slots are a range too. See `journal/files-by-slots.md`.
//!
//! Invariant: a shard is given all of its rows, and the rows of one slot keep their order.

use std::sync::Arc;

use bytes::Bytes;
use deltaflow_ir::{Among, Partition, Place, Route};
use deltaflow_model::{Chunk, Result, Table};
use deltaflow_wire::Format;
use itertools::Itertools;
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::ParquetError;
use parquet::file::metadata::{KeyValue, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::writer::SerializedFileWriter;

use super::file_store::decode;
use crate::log::{damaged, unreadable};
use crate::{BlobName, Log, TickIndex};

/// An envelope around a Parquet file that has some of another's row groups.
const SHARE_FORMAT: Format = Format::new("file share", 1);
/// The key in a file's metadata. Its value is the number of ranges, and then the range that each row group has.
const SLOTS_KEY: &str = "deltaflow.slot_ranges";
/// Smaller groups compress badly, and each doubling of their number costs a sorted column one bit for each row.
const MIN_GROUP_ROWS: usize = 16_384;
const MAX_GROUPS: usize = 32;

/// How many of a file's rows are in each of some equal ranges of slots, in the order of the rows.
#[derive(Clone)]
pub(super) struct SlotGroups(pub Vec<usize>);

/// A table's file, or as much of it as one shard needs.
pub(crate) struct FetchedFile {
    blob: BlobName,
    bytes: Bytes,
}

/// How many groups suit a file of so many `rows` of `table`, in a cluster of so many `shards`. A multiple of those wastes least.
pub(super) fn count(table: &Table, rows: usize, shards: usize) -> usize {
    let most = (rows / MIN_GROUP_ROWS).clamp(1, MAX_GROUPS);
    match shards {
        _ if table.replicated => 1,
        ..=1 => 1,
        _ if shards <= most => most / shards * shards,
        _ => most,
    }
}

impl SlotGroups {
    /// Sorts the `positions` of some `rows` of `table` into `count` groups.
    pub(super) fn sort(table: &Table, rows: &Chunk, positions: &[u32], count: usize) -> (Vec<u32>, Self) {
        if count == 1 {
            return (positions.to_vec(), Self(vec![positions.len()]));
        }
        // The rows may lack columns that the table has gained.
        let keys = table.fit(rows.clone()).project(table.placement()).gather(positions);
        let labels = Vec::from_iter(positions.iter().map(|&row| i64::from(row)));
        let labelled = keys.with_columns([keys.columns(), &[labels.into()]].concat());
        let (sorted, ranges) = Route::Hash((0..keys.width()).collect()).partition(&labelled, Among::Shards(count));
        let mut sizes = vec![0; count];
        ranges.into_iter().for_each(|(group, range)| sizes[group] = range.len());
        (sorted.column(keys.width()).words().iter().map(|&row| row as u32).collect(), Self(sizes))
    }

    /// What a file says of its groups, if it has several. Empty ones are not written.
    pub(super) fn metadata(&self) -> Option<KeyValue> {
        let numbers = [self.0.len()].into_iter().chain(self.0.iter().positions(|&rows| rows > 0));
        (self.0.len() > 1).then(|| KeyValue::new(SLOTS_KEY.into(), numbers.format(" ").to_string()))
    }
}

/// The row groups of a table's `file` that the leaf shard at `place` needs, as a share.
pub(crate) fn share_of_file(blob: &BlobName, file: &Bytes, place: Place) -> Result<Bytes> {
    let copy = || {
        let metadata = ParquetMetaDataReader::new().parse_and_finish(file)?;
        let schema = metadata.file_metadata().schema_descr().root_schema_ptr();
        let mut share = SerializedFileWriter::new(Vec::new(), schema, Arc::default())?;
        for group in needed_groups(&metadata, place).into_iter().map(|group| metadata.row_group(group)) {
            let mut writer = share.next_row_group()?;
            for column in group.columns() {
                let written = ColumnCloseResult {
                    bytes_written: column.compressed_size() as u64,
                    rows_written: group.num_rows() as u64,
                    metadata: column.clone(),
                    bloom_filter: None,
                    column_index: None,
                    offset_index: None,
                };
                writer.append_column(file, written)?;
            }
            writer.close()?;
        }
        Ok(SHARE_FORMAT.seal(&share.into_inner()?))
    };
    copy().map_err(|error: ParquetError| damaged(format!("cannot read {blob}: {error}")))
}

fn needed_groups(metadata: &ParquetMetaData, place: Place) -> Vec<usize> {
    let listed = || {
        let entry = metadata.file_metadata().key_value_metadata()?.iter().find(|entry| entry.key == SLOTS_KEY)?;
        let numbers: Vec<usize> = entry.value.as_ref()?.split(' ').map(str::parse).try_collect().ok()?;
        let (&count, ranges) = numbers.split_first()?;
        let own = Partition::nth(place.shard, place.sharding.leaves);
        Some(ranges.iter().positions(|&range| Partition::nth(range, count).overlaps(&own)).collect())
    };
    listed().unwrap_or_else(|| (0..metadata.num_row_groups()).collect())
}

impl Log {
    /// Fetches a table's file that must exist for as long as tick `needed_by` may be read. A `place` may be given only if the file
    /// is grouped by the columns by which that shard places the table.
    pub(crate) async fn fetch_table_file(
        &self,
        blob: &BlobName,
        place: Option<Place>,
        needed_by: TickIndex,
    ) -> Result<FetchedFile> {
        let bytes = match place.filter(|place| place.sharding.leaves > 1) {
            Some(place) => {
                let share = self.shares(blob, place, needed_by).await?.pop().unwrap_or_default();
                share.slice_ref(SHARE_FORMAT.open(&share).map_err(unreadable(blob))?)
            }
            None => self.fetch(blob, needed_by).await?,
        };
        Ok(FetchedFile { blob: blob.clone(), bytes })
    }
}

impl FetchedFile {
    /// The rows, as changes. They lack any columns that the `table` has gained since.
    pub(crate) async fn decode(self, table: &Arc<Table>) -> Result<Chunk> {
        decode(table, &self.blob, self.bytes).await
    }
}
