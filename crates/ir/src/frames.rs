//! Window functions as nodes compute them: a few folds, each over a frame of the rows around a row.
//!
//! Invariant: as one goes through a group's rows in order, neither edge of a frame ever moves back. That is what lets a
//! change be confined to the rows near it.

use deltaflow_model::{Layout, SortKey, Type};
use serde::{Deserialize, Serialize};

use crate::Ranking;

/// Follows each row by the value of each of `calls`. Ties in `order` are broken by the other columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Framing {
    pub group: Vec<usize>,
    pub order: Vec<SortKey>,
    pub calls: Vec<Framed>,
}

/// A fold of the rows from `start` through `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Framed {
    pub fold: Fold,
    pub start: Edge,
    pub end: Edge,
}

/// Those that pick a value give null if there is none to pick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fold {
    /// As [`Node::Sum`](crate::Node::Sum) adds.
    Sum(usize),
    Least(usize),
    Greatest(usize),
    /// From the frame's row at `index`, counted from 0.
    Nth {
        column: usize,
        index: u32,
    },
    /// From the last row, or the last in which `marker` is not null.
    Last {
        column: usize,
        marker: Option<usize>,
    },
    /// One more than there are rows.
    Place,
    /// One more than there are sets of tied rows.
    DensePlace,
}

/// Where a frame starts or ends. A negative distance is backwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Edge {
    Unbounded,
    Rows(i64),
    /// So many sets of tied rows away.
    Ties(i64),
    /// At the rows whose column `of`, which runs as the order's first term does, has this row's value of `bound`.
    Value {
        of: usize,
        bound: usize,
    },
}

impl Framing {
    /// The same, for an input whose columns have moved.
    pub fn remap(&self, mut to: impl FnMut(usize) -> usize) -> Self {
        let mut moved = self.clone();
        let order = moved.order.iter_mut().map(|key| &mut key.column);
        let calls = moved.calls.iter_mut().flat_map(Framed::columns_mut);
        moved.group.iter_mut().chain(order).chain(calls).for_each(|column| *column = to(*column));
        moved
    }

    pub fn columns(&self) -> Vec<usize> {
        let mut columns = Vec::new();
        self.remap(|column| {
            columns.push(column);
            column
        });
        columns
    }

    pub(crate) fn layouts<'a>(&'a self, input: &'a [Layout]) -> impl Iterator<Item = Layout> + 'a {
        self.calls.iter().map(|call| call.fold.argument().map_or(Layout::Word, |column| input[column]))
    }
}

impl Framed {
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
