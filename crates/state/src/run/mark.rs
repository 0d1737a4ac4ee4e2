//! A search key: a position in an arrangement's sort order.

use std::cmp::Ordering;

use deltaflow_model::{Chunk, CommitTime, Packed, SortKey, Value, ValueRef};
use serde::{Deserialize, Serialize};

use crate::format::rank::KeyRank;
use crate::format::{Groups, StateFormat};

/// A rank, and values for the first few terms of a [`StateFormat`]'s order. It compares equal to every row with that
/// prefix.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RowMark {
    pub(crate) rank: KeyRank,
    pub(crate) values: Vec<Value>,
}

impl RowMark {
    /// The mark of a `row` that has the key of one `group` of `groups`, made of the first `terms` terms of the order.
    pub fn in_group(
        format: &StateFormat,
        groups: &Groups,
        group: usize,
        rows: &Chunk,
        row: usize,
        terms: usize,
    ) -> Self {
        Self::of_row(format, groups.ranks[group], rows, row, terms)
    }

    /// The mark of `row`, made of the first `terms` terms of the order.
    pub(crate) fn of_row(format: &StateFormat, rank: KeyRank, rows: &Chunk, row: usize, terms: usize) -> Self {
        let values = format.order[..terms].iter().map(|term| rows.column(term.column).get(row).to_value());
        Self { rank, values: values.collect() }
    }

    /// The same as [`in_group`](Self::in_group), for a `row` that has the key of this mark.
    pub fn of_same_key(&self, format: &StateFormat, rows: &Chunk, row: usize, terms: usize) -> Self {
        Self::of_row(format, self.rank, rows, row, terms)
    }

    /// The mark of the rows that are due at `time` in a [schedule](StateFormat::schedule).
    pub fn of_time(time: CommitTime) -> Self {
        Self { rank: time.0.try_into().unwrap_or(KeyRank::MAX), values: Vec::new() }
    }

    /// The mark of a page's `row`, with every term that distinguishes the rows of a run.
    pub(crate) fn of_packed_row(format: &StateFormat, rank: KeyRank, rows: &Packed, row: usize) -> Self {
        let values = format.stored_order().iter().map(|term| format.value(rank, rows, term.column, row));
        Self { rank, values: values.collect() }
    }

    /// This mark, or only its rank if its values are too wide to keep in memory for every page. The limit is under a
    /// hundredth of a full page.
    pub(crate) fn without_wide_values(self) -> Self {
        const MAX_BYTES: usize = 4 << 10;
        let bytes = self.values.iter().map(|value| if let Value::Bytes(bytes) = value { bytes.len() } else { 0 });
        if bytes.sum::<usize>() > MAX_BYTES { Self { values: Vec::new(), ..self } } else { self }
    }

    /// Whether the mark has every term that distinguishes the rows of a run.
    pub(crate) fn is_whole(&self, format: &StateFormat) -> bool {
        self.values.len() == format.stored_order().len()
    }

    /// Compares `whole`, a mark that has every term, with this mark. `Less` means that `whole` sorts first.
    pub(crate) fn compare_mark(&self, format: &StateFormat, whole: &Self) -> Ordering {
        let terms = format.order.iter().zip(&whole.values).zip(&self.values);
        let orders = terms.map(|((term, left), right)| compare(term, left.as_ref(), right.as_ref()));
        whole.rank.cmp(&self.rank).then_with(|| first_difference(orders))
    }

    /// Compares a `row` of this mark's rank with this mark. `Less` means that the row sorts first.
    pub(crate) fn compare_row(&self, format: &StateFormat, rows: &Packed, row: usize) -> Ordering {
        let terms = format.order.iter().zip(&self.values);
        let value = |term: &SortKey| format.value(self.rank, rows, term.column, row);
        first_difference(terms.map(|(term, marked)| compare(term, value(term).as_ref(), marked.as_ref())))
    }
}

#[inline]
pub(crate) fn first_difference(mut orders: impl Iterator<Item = Ordering>) -> Ordering {
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

#[inline]
pub(crate) fn compare(term: &SortKey, left: ValueRef<'_>, right: ValueRef<'_>) -> Ordering {
    let involves_null = left == ValueRef::Null || right == ValueRef::Null;
    let reversed = if involves_null { term.nulls_first } else { term.descending };
    if reversed { right.cmp(&left) } else { left.cmp(&right) }
}
