//! The orders in which a lookup can read a table or a view, and the requests that it makes of them.
//!
//! Invariant: the rows that a [`Probe`] finds depend on the rows of the table or view alone, and not on how those are
//! divided among shards and workers.

use deltaflow_model::{Chunk, Field, Layout, SortKey, TableId, Value};
use serde::{Deserialize, Serialize};

use crate::{Among, Route};

/// How an index arranges rows: by `key`, then by `order`, and then by the other columns from left to right.
///
/// A key is found through a filter in each page, which spares the disk. But keys are not in order, unless the key is
/// one word that is never null. An index that must be in order from its first column otherwise has an empty key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IndexShape {
    /// The columns of the key.
    pub key: Vec<usize>,
    /// The order of the rows that have one key.
    pub order: Vec<SortKey>,
}

/// One index of a table. Each worker holds the part of it that has the worker's own rows of the table.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableIndex {
    /// The table whose rows the index holds.
    pub table: TableId,
    /// The order of the index. Its terms are all ascending, since an index can be read backwards.
    pub shape: IndexShape,
}

/// A request for some rows of an index. The *terms* of an index are the columns of its key, then those of its order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// Each distinct combination of values that is wanted for the first few terms. With no columns it has one row.
    pub prefixes: Chunk,
    /// Where the wanted rows of each prefix begin, in the order of the index.
    pub start: Option<ProbeBound>,
    /// Where the wanted rows of each prefix end.
    pub end: Option<ProbeBound>,
    /// If only the rows at one end are wanted, how many. There is then only one prefix.
    pub limit: Option<ProbeLimit>,
    /// The positions in `prefixes` of the columns that decide where a table keeps a row, if it has all of them.
    pub placed_by: Option<Vec<usize>>,
}

/// One end of a range of an index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProbeBound {
    /// A value for each of one or more terms that follow the prefix.
    pub values: Vec<Value>,
    /// Whether the rows that have those values are in the range.
    pub is_inclusive: bool,
}

/// How many rows to read from one end of a range.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProbeLimit {
    /// The number of distinct rows. A range that has more yields at least so many.
    pub rows: usize,
    /// Whether the last rows are wanted, and not the first.
    pub is_backwards: bool,
}

impl IndexShape {
    /// The shape that finds the rows with given values in all of `columns`.
    pub fn keyed(columns: &[usize]) -> Self {
        Self { key: columns.to_vec(), order: Vec::new() }
    }

    /// The shape that keeps rows with these `fields` in `order`, which has at least one term.
    pub fn sorted(order: &[SortKey], fields: &[Field]) -> Self {
        let first = order[0];
        let keyed = Self { key: vec![first.column], order: order[1..].to_vec() };
        if !first.descending && keyed.is_sorted(fields) { keyed } else { Self { key: Vec::new(), order: order.into() } }
    }

    /// Whether rows with these `fields` are in order from the first term on.
    pub fn is_sorted(&self, fields: &[Field]) -> bool {
        match self.key[..] {
            [] => true,
            [only] => fields.get(only).is_some_and(|field| field.ty.layout() == Layout::Word && !field.nullable),
            _ => false,
        }
    }

    /// Every term of an index of rows that have `width` columns.
    pub fn terms(&self, width: usize) -> Vec<SortKey> {
        let key = self.key.iter().map(|&column| SortKey::ascending(column));
        SortKey::total(&Vec::from_iter(key.chain(self.order.iter().copied())), width)
    }
}

impl TableIndex {
    /// The table's columns in the order in which the index stores them. An arrangement sorts the rows of a key by their
    /// columns from left to right, so an index that has an order moves its terms to the front.
    pub fn stored_columns(&self, width: usize) -> Vec<usize> {
        if self.shape.order.is_empty() {
            return (0..width).collect();
        }
        self.shape.terms(width).into_iter().map(|term| term.column).collect()
    }
}

impl Probe {
    /// Divides a probe of a table among the shards or workers that may hold its rows, leaving out the others.
    pub fn divide(&self, among: Among) -> Vec<(usize, Self)> {
        let route = self.placed_by.clone().map_or(Route::All, Route::Hash);
        let share = |(place, prefixes)| (place, Self { prefixes, ..self.clone() });
        route.divide(&self.prefixes, among).into_iter().map(share).collect()
    }
}
