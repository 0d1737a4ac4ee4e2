//! Finds the rows of ids, as they are or as they were at an earlier time, and puts their keys beside them.

use deltaflow_model::{Chunk, Column, CommitTime};

use super::group::GroupKeys;
use super::ids::KeyId;
use super::rescue::RescuedRows;
use super::row::StoredRow;
use super::store::{ColumnPlace, TableStore};
use super::undo::LogPosition;
use super::{AHEAD, AT_ONCE};
use crate::snapshot::Found;

/// The rows that some ids had at one time.
pub(super) struct KeyRows<'a> {
    /// The ascending positions of those that had a row.
    positions: Vec<u32>,
    pub(super) rows: Vec<StoredRow<'a>>,
}

/// Collects [`KeyRows`], given what the slots have now.
struct RowCollector<'a> {
    store: &'a TableStore,
    /// The first entry of the log that is to be undone.
    from: LogPosition,
    rescued: Option<&'a RescuedRows>,
    found: KeyRows<'a>,
    /// The rows of `found` that may have changed since, each with its id and the entry at which its search goes on.
    changed: Vec<(usize, KeyId, LogPosition)>,
}

impl TableStore {
    /// Finds the rows that some `ids` had `before` a time. The table need not hold them.
    pub(super) fn read(&self, ids: &[KeyId], before: CommitTime) -> KeyRows<'_> {
        let mut collector = RowCollector::new(self, before, ids.len());
        ids.iter().take(AHEAD).filter(|&&id| self.held.has(id)).for_each(|&id| self.slots.prefetch(id));
        for (at, &id) in ids.iter().enumerate() {
            if let Some(&later) = ids.get(at + AHEAD).filter(|&&id| self.held.has(id)) {
                self.slots.prefetch(later);
                collector.rescued.inspect(|rescued| rescued.prefetch(later));
            }
            if self.held.has(id) {
                collector.push(at, id, self.slots.get(id));
            }
        }
        collector.finish()
    }

    /// Some `columns` of the rows that were `found` for `keys`, unless those are several and the rows weigh more than
    /// `max_weight`.
    pub(super) fn decode(
        &self,
        keys: &Chunk,
        found: KeyRows<'_>,
        columns: &[usize],
        max_weight: usize,
    ) -> Option<Found> {
        let KeyRows { positions, rows } = found;
        if keys.len() > 1 && self.codec.rows_within(&rows, &self.places_of(columns).1, max_weight) < rows.len() {
            return None;
        }
        let key = |&at: &usize| match rows.len() == keys.len() {
            true => keys.column(at).clone(),
            false => keys.column(at).gather(&positions),
        };
        let columns = self.assemble(&rows, columns, |wanted| wanted.iter().map(key).collect());
        Some(Found { rows: Chunk::new(columns, vec![1; rows.len()]), groups: positions })
    }

    /// Some `columns` of the `rows` of these `ids`.
    pub(super) fn decode_ids(
        &self,
        keys: &GroupKeys,
        ids: &[KeyId],
        rows: &[StoredRow<'_>],
        columns: &[usize],
    ) -> Chunk {
        Chunk::new(self.assemble(rows, columns, |wanted| keys.decode_columns(ids, wanted)), vec![1; rows.len()])
    }

    /// How many of the `rows` of these `ids`, from the first on, have `columns` of about this `weight` together.
    pub(super) fn rows_within(
        &self,
        keys: &GroupKeys,
        (ids, rows): (&[KeyId], &[StoredRow<'_>]),
        columns: &[usize],
        weight: usize,
    ) -> usize {
        let (of_key, of_values) = self.places_of(columns);
        let light_rows = self.codec.rows_within(rows, &of_values, weight);
        match keys.codec.may_own_text() && !of_key.is_empty() {
            true => keys.codec.rows_within(&keys.slots.get_all(&ids[..light_rows]), &of_key, weight),
            false => light_rows,
        }
    }

    /// Converts some `columns` of `rows`, given a way to get those of the key.
    pub(super) fn assemble(
        &self,
        rows: &[StoredRow<'_>],
        columns: &[usize],
        key: impl FnOnce(&[usize]) -> Vec<Column>,
    ) -> Vec<Column> {
        let (of_key, of_values) = self.places_of(columns);
        let mut parts = [key(&of_key), self.codec.decode(rows, &of_values)].map(Vec::into_iter);
        let next = |&column: &usize| parts[usize::from(matches!(self.places[column], ColumnPlace::Value(_)))].next();
        columns.iter().filter_map(next).collect()
    }

    /// The positions of some `columns` in the key, and those of the others among the values.
    fn places_of(&self, columns: &[usize]) -> (Vec<usize>, Vec<usize>) {
        let mut of_key = Vec::new();
        let mut of_values = Vec::new();
        for &column in columns {
            match self.places[column] {
                ColumnPlace::Key(at) => of_key.push(at),
                ColumnPlace::Value(at) => of_values.push(at),
            }
        }
        (of_key, of_values)
    }
}

impl KeyRows<'_> {
    /// The id of each row, given the `ids` that were read.
    pub(super) fn ids(&self, ids: &[KeyId]) -> Vec<KeyId> {
        self.positions.iter().map(|&at| ids[at as usize]).collect()
    }
}

impl<'a> RowCollector<'a> {
    fn new(store: &'a TableStore, before: CommitTime, rows: usize) -> Self {
        let found = KeyRows { positions: Vec::with_capacity(rows), rows: Vec::with_capacity(rows) };
        Self {
            store,
            from: store.log.start_of(before),
            rescued: store.rescues.get(&before),
            found,
            changed: Vec::new(),
        }
    }

    /// Adds the row of the `id` at this `position`, whose slot has this `row`.
    #[inline(always)]
    fn push(&mut self, position: usize, id: KeyId, mut row: StoredRow<'a>) {
        if let Some(rescued) = self.rescued.and_then(|rescued| rescued.get(id)) {
            let Some(rescued) = rescued else { return };
            row = rescued;
        } else if let Some(entry) = self.store.log.candidate(id, self.from) {
            self.changed.push((self.found.rows.len(), id, entry));
        } else if self.store.codec.shape.is_vacant(row) {
            return;
        }
        self.found.positions.push(position as u32);
        self.found.rows.push(row);
    }

    /// Puts the rows that have changed back as they were.
    fn finish(self) -> KeyRows<'a> {
        const HAD_NO_ROW: u32 = u32::MAX;
        let Self { store: TableStore { log, codec, .. }, from, mut found, changed, .. } = self;
        // The chains of a batch are walked together, so that their cache misses overlap.
        for mut open in changed.chunks(AT_ONCE).map(<[_]>::to_vec) {
            while !open.is_empty() {
                open.iter().for_each(|&(.., position)| log.prefetch(position));
                open.retain_mut(|(at, id, position)| {
                    let entry = log.header(*position);
                    if entry.id == *id && entry.previous >= from {
                        *position = if entry.jump >= from { entry.jump } else { entry.previous };
                        return true;
                    }
                    let present = || Some(found.rows[*at]).filter(|&row| !codec.shape.is_vacant(row));
                    match if entry.id == *id { log.row(*position) } else { present() } {
                        Some(row) => found.rows[*at] = row,
                        None => found.positions[*at] = HAD_NO_ROW,
                    }
                    false
                });
            }
        }
        if changed.iter().any(|&(at, ..)| found.positions[at] == HAD_NO_ROW) {
            let mut positions = found.positions.iter();
            found.rows.retain(|_| positions.next() != Some(&HAD_NO_ROW));
            found.positions.retain(|&position| position != HAD_NO_ROW);
        }
        found
    }
}
