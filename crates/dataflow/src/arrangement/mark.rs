//! A place in an arrangement's order, to search for.

use std::cmp::Ordering;

use deltaflow_model::{Chunk, CommitTime, SortKey, Value, ValueRef};
use serde::{Deserialize, Serialize};

use super::format::{Format, Rank};

/// A rank, and values for the first few terms of a [`Format`]'s order. It ties with every row that begins so.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub(super) rank: Rank,
    pub(super) values: Vec<Value>,
}

impl Mark {
    /// Where `row` stands under the first `terms` terms of the order.
    pub(crate) fn of_row(format: &Format, rank: Rank, rows: &Chunk, row: usize, terms: usize) -> Self {
        let values = format.order[..terms].iter().map(|term| rows.column(term.column).get(row).to_value());
        Self { rank, values: values.collect() }
    }

    /// Where the rows due at `time` stand in a [schedule](Format::schedule), whose rows all have the rank zero.
    pub(crate) fn of_time(time: CommitTime) -> Self {
        Self { rank: 0, values: vec![Value::Word(time.0.try_into().unwrap_or(i64::MAX))] }
    }

    /// How a mark that has every term compares with this one.
    pub(super) fn compare_mark(&self, format: &Format, whole: &Self) -> Ordering {
        whole.rank.cmp(&self.rank).then_with(|| self.compare_values(format, |term, _| whole.values[term].as_ref()))
    }

    /// How a row of this mark's rank compares with it, given the row's value for each term's position and column.
    pub(super) fn compare_values<'a>(&self, format: &Format, row: impl Fn(usize, usize) -> ValueRef<'a>) -> Ordering {
        let terms = format.order.iter().zip(&self.values).enumerate();
        let mut orders =
            terms.map(|(position, (term, value))| compare(term, row(position, term.column), value.as_ref()));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }
}

fn compare(term: &SortKey, left: ValueRef<'_>, right: ValueRef<'_>) -> Ordering {
    let involves_null = left == ValueRef::Null || right == ValueRef::Null;
    let reversed = if involves_null { term.nulls_first } else { term.descending };
    if reversed { right.cmp(&left) } else { left.cmp(&right) }
}
