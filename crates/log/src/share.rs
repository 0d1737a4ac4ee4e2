//! A share holds the rows of a segment that one shard needs, and can be decoded on its own.
//!
//! A gateway partitions each segment's rows among the leaf shards as it packs them. So a store can hand a shard its
//! share alone, and what a shard fetches and decodes doesn't grow with the number of shards. See
//! `journal/a-share-for-each-shard.md`.
//!
//! Invariant: rows that may replace or delete each other are in one share, in the order in which they were sent.

use bytes::Bytes;
use deltaflow_ir::Sharding;
use deltaflow_model::{Chunk, Column, Op, Packed, Table, TableId};
use deltaflow_wire::{Format, FormatError};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::Write;
use crate::entry::Admission;

/// The assignment of rows to leaf shards is part of this format.
const FORMAT: Format = Format::new("share", 2);

/// One shard's rows, packed in as few runs as their order allows, so that a thousand batches of ten cost no more than
/// one of ten thousand.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Share {
    runs: Vec<(TableId, Op, Packed)>,
    /// Which batches the rows came from, in order: each batch's place in the segment, and its number of rows here.
    batches: Vec<(u32, usize)>,
}

/// Some rows of the batch at this `place` in its segment.
pub(crate) struct Accepted<'a> {
    pub place: u32,
    pub table: &'a Table,
    pub op: Op,
    pub rows: Chunk,
}

impl Share {
    /// Encodes one share for the rows that every shard needs, and then one for each leaf shard. With a single shard
    /// there is only the first.
    pub(crate) fn partition(writes: &[Accepted], sharding: Sharding) -> Vec<Bytes> {
        let leaves = if sharding.shards() == 1 { 0 } else { sharding.leaves };
        let mut shares = Vec::from_iter((0..=leaves).map(|_| Self::default()));
        for run in writes.chunk_by(|left, right| (left.table.id, left.op) == (right.table.id, right.op)) {
            let table = run[0].table;
            let op = run[0].op;
            let rows = Chunk::concat(&run.iter().map(|write| write.rows.clone()).collect_vec());
            if leaves == 0 || table.replicated {
                shares[0].runs.push((table.id, op, Packed::new(&rows)));
                shares[0].batches.extend(run.iter().map(|write| (write.place, write.rows.len())));
                continue;
            }
            // Add a column with the place of each row's batch, so that the place is still known after partitioning.
            let places = run.iter().flat_map(|write| std::iter::repeat_n(write.place.into(), write.rows.len()));
            let labelled = rows.with_columns([rows.columns(), &[Column::from(places.collect::<Vec<i64>>())]].concat());
            let (partitioned, ranges) = sharding.partition_table(table, &labelled);
            let (places, columns) = partitioned.columns().split_last().expect("one was just added");
            let rows = partitioned.with_columns(columns.to_vec());
            for (leaf, range) in ranges {
                let share = &mut shares[1 + leaf];
                let batches = places.words()[range.clone()].iter().dedup_with_count();
                share.batches.extend(batches.map(|(count, &place)| (place as u32, count)));
                share.runs.push((table.id, op, Packed::of_rows(&rows, range)));
            }
        }
        shares.into_iter().map(Self::encode).collect()
    }

    fn encode(self) -> Bytes {
        let row_bytes: usize = self.runs.iter().map(|(.., rows)| rows.heap_bytes()).sum();
        // The eighth is for the descriptions of the columns and of the batches.
        FORMAT.encode_with_capacity(&self, row_bytes + row_bytes / 8)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        FORMAT.decode(bytes)
    }

    /// The rows of the batches that were not passed over.
    pub(crate) fn applied(&self, admission: &Admission) -> Vec<Write> {
        let runs = self.runs.iter().map(|(table, op, rows)| (*table, *op, rows.unpack()));
        let verdicts = self.batches.iter().map(|&(place, rows)| (admission.passed_over(place).is_none(), rows));
        let mut is_applied = verdicts.flat_map(|(is_applied, rows)| std::iter::repeat_n(is_applied, rows));
        let mut sift = |rows: Chunk| {
            if admission.passed_over.is_empty() { rows } else { rows.filter(|_| is_applied.next() == Some(true)) }
        };
        runs.map(|(table, op, rows)| (table, op, sift(rows))).filter(|(.., rows)| !rows.is_empty()).collect()
    }
}
