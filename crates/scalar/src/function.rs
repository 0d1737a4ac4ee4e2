//! The functions and operators that an expression can call.

use serde::{Deserialize, Serialize};

/// What a call does. The types of its arguments say which form is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Function {
    Not,
    IsNull,
    /// Both sides have one layout and one unit, though not always one type: an `integer` meets a `bigint` as it is.
    Compare(Comparison),
    /// `IS NOT DISTINCT FROM`.
    Same,
    /// Whether the first argument equals one of the others.
    In,
    /// To the type of the call.
    Cast,
    /// See [`Expr::canonical`](crate::Expr::canonical).
    Canonical,
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Negate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Comparison {
    Eq,
    Ne,
    Lt,
    Le,
    Gt,
    Ge,
}

impl Comparison {
    /// The comparison that says the same with its sides swapped.
    pub fn flipped(self) -> Self {
        match self {
            Self::Eq | Self::Ne => self,
            Self::Lt => Self::Gt,
            Self::Le => Self::Ge,
            Self::Gt => Self::Lt,
            Self::Ge => Self::Le,
        }
    }

    /// The comparison that is true where this one is false.
    pub fn negated(self) -> Self {
        match self {
            Self::Eq => Self::Ne,
            Self::Ne => Self::Eq,
            Self::Lt => Self::Ge,
            Self::Le => Self::Gt,
            Self::Gt => Self::Le,
            Self::Ge => Self::Lt,
        }
    }
}
