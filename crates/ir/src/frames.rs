//! Window functions in the form that workers compute: each is a fold over a frame of the rows around the current row.
//!
//! Invariant: as the current row advances through its group, neither edge of its frame moves backwards. A change to one
//! row therefore affects only a contiguous range of its neighbours.

use std::collections::BTreeSet;

use deltaflow_model::{Layout, SortKey, Type};
use serde::{Deserialize, Serialize};

use crate::Ranking;

/// Window functions that share one `PARTITION BY` and `ORDER BY`. Each call appends one column to every row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Framing {
    /// The columns of `PARTITION BY`.
    pub group: Vec<usize>,
    /// The terms of `ORDER BY`. Ties are broken by the remaining columns.
    pub order: Vec<SortKey>,
    /// The functions, in the order of the columns that they append.
    pub calls: Vec<Framed>,
}

/// One window function: a fold of the rows from `start` through `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Framed {
    /// What is computed from the rows of the frame.
    pub fold: Fold,
    /// The first row of the frame.
    pub start: Edge,
    /// The last row of the frame, inclusive.
    pub end: Edge,
}

/// A computation over the rows of a frame. A fold that picks a value gives null if there is no value to pick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fold {
    /// The sum of a column, with the same arithmetic as [`Node::Sum`](crate::Node::Sum).
    Sum(usize),
    /// The smallest value of a column.
    Least(usize),
    /// The largest value of a column.
    Greatest(usize),
    /// A value from one row of the frame.
    Nth {
        /// The column that holds the value.
        column: usize,
        /// The row's position in the frame, counted from 0.
        index: u32,
    },
    /// A value from the last row of the frame.
    Last {
        /// The column that holds the value.
        column: usize,
        /// If set, rows in which this column is null are skipped.
        marker: Option<usize>,
    },
    /// The number of rows in the frame, plus one.
    Place,
    /// The number of sets of tied rows in the frame, plus one.
    DensePlace,
}

/// Where a frame starts or ends, relative to the current row. A negative distance goes backwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edge {
    /// The group's first row for a start, or its last row for an end.
    Unbounded,
    /// This many rows away, as in a `ROWS` frame.
    Rows(i64),
    /// This many sets of tied rows away, as in a `GROUPS` frame.
    Ties(i64),
    /// At the rows whose column `of` reaches the current row's column `bound`, as in a `RANGE` frame.
    Value {
        /// A column that sorts the same way as the first term of the order.
        of: usize,
        /// The column that holds each row's limit for `of`.
        bound: usize,
    },
}

impl Framing {
    /// A copy for an input whose columns have moved. `to` maps each old column number to the new one.
    pub fn remap(&self, mut to: impl FnMut(usize) -> usize) -> Self {
        let mut moved = self.clone();
        let order = moved.order.iter_mut().map(|key| &mut key.column);
        let calls = moved.calls.iter_mut().flat_map(Framed::columns_mut);
        moved.group.iter_mut().chain(order).chain(calls).for_each(|column| *column = to(*column));
        moved
    }

    /// Every input column that the partition, the order or a call reads. A column may appear more than once.
    pub fn columns(&self) -> Vec<usize> {
        let mut columns = Vec::new();
        self.remap(|column| {
            columns.push(column);
            column
        });
        columns
    }

    /// The columns of the partition and of the order.
    pub fn keys(&self) -> BTreeSet<usize> {
        self.group.iter().copied().chain(self.order.iter().map(|key| key.column)).collect()
    }

    /// Whether the result of some call depends on the order among tied rows.
    pub fn tells_ties_apart(&self) -> bool {
        self.calls.iter().any(|call| {
            matches!(call.fold, Fold::Nth { .. } | Fold::Last { .. })
                || [call.start, call.end].iter().any(|edge| matches!(edge, Edge::Rows(_)))
        })
    }

    /// How many rows the frames reach before their own row and after it, if that is few. The values are then computed from
    /// a row's neighbours whenever they are needed, and are not stored.
    pub fn reach(&self) -> Option<[usize; 2]> {
        /// The rows around one change must be a small part of a piece of output.
        const MAX_ROWS: u64 = 256;
        let mut reach = [0; 2];
        for call in &self.calls {
            for edge in [call.start, call.end] {
                match edge {
                    Edge::Rows(by) if by.unsigned_abs() <= MAX_ROWS && call.fold != Fold::DensePlace => {
                        let side = &mut reach[usize::from(by > 0)];
                        *side = (by.unsigned_abs() as usize).max(*side);
                    }
                    _ => return None,
                }
            }
        }
        Some(reach)
    }

    /// The layouts of the appended columns, given those of the input.
    pub(crate) fn layouts<'a>(&'a self, input: &'a [Layout]) -> impl Iterator<Item = Layout> + 'a {
        self.calls.iter().map(|call| call.fold.argument().map_or(Layout::Word, |column| input[column]))
    }
}

impl Framed {
    /// The call that computes `row_number()`, `rank()` or `dense_rank()`, by counting what precedes the current row.
    pub fn ranking(ranking: Ranking) -> Self {
        let (fold, end) = match ranking {
            Ranking::RowNumber => (Fold::Place, Edge::Rows(-1)),
            Ranking::Rank => (Fold::Place, Edge::Ties(-1)),
            Ranking::DenseRank => (Fold::DensePlace, Edge::Ties(-1)),
        };
        Self { fold, start: Edge::Unbounded, end }
    }

    fn columns_mut(&mut self) -> Vec<&mut usize> {
        let mut columns = match &mut self.fold {
            Fold::Sum(column) | Fold::Least(column) | Fold::Greatest(column) | Fold::Nth { column, .. } => vec![column],
            Fold::Last { column, marker } => std::iter::once(column).chain(marker).collect(),
            Fold::Place | Fold::DensePlace => Vec::new(),
        };
        for edge in [&mut self.start, &mut self.end] {
            if let Edge::Value { of, bound } = edge {
                columns.extend([of, bound]);
            }
        }
        columns
    }
}

impl Fold {
    /// The type of the fold's result, given the types of the input's columns.
    pub fn ty(self, input: &[Type]) -> Type {
        match (self, self.argument().map(|column| input[column])) {
            (Self::Sum(_), Some(Type::Numeric(_))) => Type::Numeric(None),
            (Self::Sum(_), _) | (_, None) => Type::Int8,
            (_, Some(ty)) => ty,
        }
    }

    fn argument(self) -> Option<usize> {
        match self {
            Self::Sum(column) | Self::Least(column) | Self::Greatest(column) => Some(column),
            Self::Nth { column, .. } | Self::Last { column, .. } => Some(column),
            Self::Place | Self::DensePlace => None,
        }
    }
}
