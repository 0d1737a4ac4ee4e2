//! A search key: a position in an arrangement's sort order.

use std::cmp::Ordering;

use deltaflow_model::{Chunk, CommitTime, Packed, SortKey, Value};
use serde::{Deserialize, Serialize};

use super::format::RunFormat;
use super::rank::KeyRank;

/// A rank, and values for the first few terms of a [`RunFormat`]'s order. It compares equal to every row with that
/// prefix.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowMark {
    pub(super) rank: KeyRank,
    pub(super) values: Vec<Value>,
}

impl RowMark {
    /// The mark of `row`, made of the first `terms` terms of the order.
    pub(crate) fn of_row(format: &RunFormat, rank: KeyRank, rows: &Chunk, row: usize, terms: usize) -> Self {
        let values = format.order[..terms].iter().map(|term| rows.column(term.column).get(row).to_value());
        Self { rank, values: values.collect() }
    }

    /// The same as [`of_row`](Self::of_row), for a `row` that has the key of this mark.
    pub(crate) fn of_same_key(&self, format: &RunFormat, rows: &Chunk, row: usize, terms: usize) -> Self {
        Self::of_row(format, self.rank, rows, row, terms)
    }

    /// The mark of the rows that are due at `time` in a [schedule](RunFormat::schedule).
    pub(crate) fn of_time(time: CommitTime) -> Self {
        Self { rank: time.0.try_into().unwrap_or(KeyRank::MAX), values: Vec::new() }
    }

    /// The mark of a page's `row`, with every term that distinguishes the rows of a run.
    pub(super) fn of_packed_row(format: &RunFormat, rank: KeyRank, rows: &Packed, row: usize) -> Self {
        let values = format.stored_order().iter().map(|term| format.value(rank, rows, term.column, row));
        Self { rank, values: values.collect() }
    }

    /// This mark, or only its rank if its values are too wide to keep in memory for every page. The limit is under a
    /// hundredth of a full page.
    pub(super) fn without_wide_values(self) -> Self {
        const MAX_BYTES: usize = 4 << 10;
        let bytes = self.values.iter().map(|value| if let Value::Bytes(bytes) = value { bytes.len() } else { 0 });
        if bytes.sum::<usize>() > MAX_BYTES { Self { values: Vec::new(), ..self } } else { self }
    }

    /// Whether the mark has every term that distinguishes the rows of a run.
    pub(super) fn is_whole(&self, format: &RunFormat) -> bool {
        self.values.len() == format.stored_order().len()
    }

    /// Compares `whole`, a mark that has every term, with this mark. `Less` means that `whole` sorts first.
    pub(super) fn compare_mark(&self, format: &RunFormat, whole: &Self) -> Ordering {
        let terms = format.order.iter().zip(&whole.values).zip(&self.values);
        let orders = terms.map(|((term, left), right)| compare(term, left, right));
        whole.rank.cmp(&self.rank).then_with(|| first_difference(orders))
    }

    /// Compares a `row` of this mark's rank with this mark. `Less` means that the row sorts first.
    pub(super) fn compare_row(&self, format: &RunFormat, rows: &Packed, row: usize) -> Ordering {
        let terms = format.order.iter().zip(&self.values);
        let value = |term: &SortKey| format.value(self.rank, rows, term.column, row);
        first_difference(terms.map(|(term, marked)| compare(term, &value(term), marked)))
    }
}

fn first_difference(mut orders: impl Iterator<Item = Ordering>) -> Ordering {
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

fn compare(term: &SortKey, left: &Value, right: &Value) -> Ordering {
    let involves_null = *left == Value::Null || *right == Value::Null;
    let reversed = if involves_null { term.nulls_first } else { term.descending };
    if reversed { right.cmp(left) } else { left.cmp(right) }
}
