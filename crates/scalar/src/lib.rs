//! Scalar expressions with PostgreSQL's meaning, evaluated a chunk at a time.

use deltaflow_model::{Chunk, Column, Diff, Error, Type, Value};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Expr {
    Column(usize, Type),
    Literal(Value, Type),
}

impl Expr {
    pub fn ty(&self) -> Type {
        match self {
            Self::Column(_, ty) | Self::Literal(_, ty) => *ty,
        }
    }
}

/// Keeps the rows that pass every `filter`, and computes `project` for them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Map {
    pub filter: Vec<Expr>,
    pub project: Vec<Expr>,
}

pub struct Mapped {
    /// The rows that passed and did not fail, in their order and with their diffs.
    pub rows: Chunk,
    /// The position in the input of each row that failed, and why.
    pub failures: Vec<(u32, Error)>,
}

impl Map {
    pub fn apply(&self, _input: &Chunk) -> Mapped {
        todo!()
    }
}

/// For each of `group_count` groups, the exact sum of its `numerics`, each taken `diffs` times. Nulls count as zero.
/// A sum has no more decimals than its value needs, so it does not depend on rows that have come and gone.
pub fn sum_numerics(_numerics: &Column, _diffs: &[Diff], _groups: &[u32], _group_count: usize) -> Column {
    todo!()
}
