//! Reads a key table as of one time, from any thread. Each call takes the table's lock for one piece.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use deltaflow_model::{Chunk, CommitTime, RowOrder};

use super::SharedTable;
use super::index::ranks_of;
use super::pins::SnapshotPin;
use crate::PIECE_WEIGHT;
use crate::format::rank::KeyRank;
use crate::format::{Groups, Sorted, StateFormat};
use crate::memory::OpenRead;
use crate::snapshot::Found;

/// A [`KeyTable`](super::KeyTable) just before one time, or as it is at the moment of each call.
///
/// A snapshot of a time holds the undo log at first. If it lives for long, it keeps one row for each key that changes.
#[derive(Clone)]
pub(crate) struct TableSnapshot {
    pub(super) table: Arc<SharedTable>,
    /// This is `None` if the snapshot follows the table.
    pub(super) pin: Option<Arc<SnapshotPin>>,
}

impl TableSnapshot {
    /// The columns, key and order of the rows.
    pub(crate) fn format(&self) -> &Arc<StateFormat> {
        &self.table.format
    }

    /// Reads some `columns` of the rows of `keys`, which have just the key's columns and may repeat, in their order. Returns
    /// `None` if there are several keys and their rows weigh more than `max_weight`.
    pub(crate) fn find(&self, keys: &Chunk, columns: &[usize], max_weight: usize) -> Option<Found> {
        let store = self.table.store.read();
        let ids = store.group.read().search(keys);
        store.decode(keys, store.read(&ids, self.before()), columns, max_weight)
    }

    /// Does what [`find`](Self::find) does. Several joins often probe with the very same columns, and only the first searches.
    pub(crate) fn find_shared(&self, keys: &Chunk, columns: &[usize], max_weight: usize) -> Option<Found> {
        let store = self.table.store.read();
        let ids = store.group.read().shared_ids_of(keys);
        store.decode(keys, store.read(&ids, self.before()), columns, max_weight)
    }

    /// Does what [`find`](Self::find) does for the keys of the `wanted` groups.
    pub(crate) fn lookup(
        &self,
        groups: &Groups,
        wanted: Range<usize>,
        columns: &[usize],
        max_weight: usize,
    ) -> Option<Found> {
        let firsts = Vec::from_iter(wanted.clone().map(|group| groups.rows_of(group).start as u32));
        let keys = groups.rows.project(groups.key.iter().copied());
        let mut found =
            self.find(&if firsts.len() == keys.len() { keys } else { keys.gather(&firsts) }, columns, max_weight)?;
        found.groups.iter_mut().for_each(|group| *group += wanted.start as u32);
        Some(found)
    }

    /// Reads rows of about this `weight` from the start of `ranks`, or with `backwards` from their end, and returns them
    /// in ascending order with the ranks that remain. A rank is read whole. There may be no rows although ranks remain.
    pub(crate) fn read_ranks(
        &self,
        ranks: RangeInclusive<KeyRank>,
        weight: usize,
        backwards: bool,
    ) -> (Sorted, Option<RangeInclusive<KeyRank>>) {
        let store = self.table.store.read();
        let group = store.group.read();
        let (ids, mut last) = group.list(&store.held, &ranks, weight.min(4 * PIECE_WEIGHT), backwards);
        let found = store.read(&ids, self.before());
        let ids = found.ids(&ids);
        let rows = found.rows;
        let keys = group.decode(&ids);
        let mut order = Vec::from_iter(ranks_of(&keys).into_iter().zip(0..).filter(|(rank, _)| ranks.contains(rank)));
        // Where only a few rows are wanted, the others are not sorted.
        if (1..order.len()).contains(&weight) {
            let nth = if backwards { order.len() - weight } else { weight - 1 };
            let (farthest, _) = *order.select_nth_unstable_by_key(nth, |&(rank, _)| rank).1;
            order.retain(|&(rank, _)| if backwards { rank >= farthest } else { rank <= farthest });
        }
        order.sort_unstable_by_key(|&(rank, _)| rank);
        let by_key = RowOrder::by_columns(&keys, &keys, 0..keys.width());
        for ties in order.chunk_by_mut(|this, that| this.0 == that.0).filter(|ties| ties.len() > 1) {
            ties.sort_unstable_by(|this, that| by_key.compare(this.1, that.1));
        }
        if backwards {
            order.reverse();
        }

        let (ids, mut rows): (Vec<_>, Vec<_>) = order.iter().map(|&(_, at)| (ids[at], rows[at])).unzip();
        let light_rows = store.rows_within(&group, (&ids, &rows), &self.table.columns, weight);
        if let Some(&(rank, _)) = order.get(light_rows.min(weight.saturating_sub(1))) {
            order.truncate(light_rows + order[light_rows..].iter().take_while(|it| it.0 == rank).count());
            rows.truncate(order.len());
            last = Some(rank);
        }
        if backwards {
            order.reverse();
            rows.reverse();
        }
        let positions = Vec::from_iter(order.iter().map(|&(_, at)| at as u32));
        let key = |wanted: &[usize]| wanted.iter().map(|&at| keys.column(at).gather(&positions)).collect();
        let rows = Chunk::new(store.assemble(&rows, &self.table.columns, key), vec![1; rows.len()]);
        let rest = last.and_then(|last| match backwards {
            true => Some(*ranks.start()..=last.checked_sub(1)?),
            false => Some(last.checked_add(1)?..=*ranks.end()),
        });
        (Sorted { ranks: order.iter().map(|&(rank, _)| rank).collect(), rows }, rest.filter(|rest| !rest.is_empty()))
    }

    /// Reads the rows that have these `ranks`, in order, in pieces that may be empty.
    pub(crate) fn scan_ranks(&self, ranks: RangeInclusive<KeyRank>) -> impl Iterator<Item = Chunk> + use<> {
        let snapshot = self.clone();
        let read = OpenRead::new(&self.table.memory);
        let mut rest = Some(ranks);
        let wholes = std::iter::from_fn(move || {
            let sorted;
            (sorted, rest) = snapshot.read_ranks(rest.take()?, read.fair_weight().min(PIECE_WEIGHT), false);
            Some(sorted.rows)
        });
        // A client can give any number of keys one rank.
        wholes.flat_map(|rows| if rows.len() > PIECE_WEIGHT { rows.pieces(PIECE_WEIGHT).collect() } else { vec![rows] })
    }

    /// About the number of rows that have these `ranks`. Keys that have a row only at other times count too.
    pub(crate) fn count_ranks(&self, ranks: RangeInclusive<KeyRank>) -> usize {
        let store = self.table.store.read();
        store.group.read().count_ranks(&store.held, &ranks)
    }

    /// The least rank by which there are about this many `rows`, counting from the rank `first`, if there are so many.
    pub(crate) fn rank_after(&self, first: KeyRank, rows: usize) -> Option<KeyRank> {
        let store = self.table.store.read();
        store.group.read().rank_after(&store.held, first, rows)
    }

    pub(super) fn before(&self) -> CommitTime {
        self.pin.as_ref().map_or(CommitTime::END, |pin| pin.before)
    }
}
