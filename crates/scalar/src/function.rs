//! The functions and operators that an expression can call.

use std::cmp::Ordering;

use deltaflow_model::Code;
use serde::{Deserialize, Serialize};

use crate::Unit;

/// What a call does. The types of its arguments say which form is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Function {
    Not,
    IsNull,
    /// Both sides have one layout and one unit, though not always one type: an `integer` meets a `bigint` as it is.
    /// The sides of `=`, `<>`, `Same` and `In` are canonical, so they can serve as the keys of a join.
    Compare(Comparison),
    /// `IS NOT DISTINCT FROM`.
    Same,
    /// Whether the first argument equals one of the others.
    In,
    NullIf,
    Greatest,
    Least,
    /// See [`Expr::canonical`](crate::Expr::canonical).
    Canonical,
    /// To the type of the call.
    Cast,
    /// As a cast to `varchar(n)`, but refusing to cut the text short.
    FitLength,
    /// Where a date, a timestamp or an interval meets another type, it is the first argument.
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Negate,
    /// Fails, with its first argument as the message, unless an argument is null.
    Raise(Code),
    Math(MathFunction),
    Text(TextFunction),
    Time(TimeFunction),
    Sum(SumFunction),
    Json(JsonFunction),
    List(ListFunction),
    Array(ArrayFunction),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ArrayFunction {
    /// `ARRAY[...]`.
    MakeArray,
    Subscript,
    Cardinality,
    ArrayCat,
    ArrayToString,
}

/// See [`Expr::list_entry`](crate::Expr::list_entry).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ListFunction {
    Key { descending: bool, nulls_first: bool },
    Entry,
    Join,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum JsonFunction {
    /// `->`, by a key or an index.
    Member,
    /// One step of a path: a key, or an index written as text.
    Step,
    /// What `->>` makes of the value that it has found.
    AsText,
    Contains,
    HasKey,
    Typeof,
    ArrayLength,
    /// An object's keys, as an array.
    Keys,
    Merge,
    Remove,
    ToJsonb,
    BuildArray,
    BuildObject,
    HasAnyKey,
    HasAllKeys,
    StripNulls,
    /// `jsonb_set`.
    Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MathFunction {
    Abs,
    Sign,
    Round,
    Trunc,
    Ceil,
    Floor,
    Div,
    Scale,
    TrimScale,
    Sqrt,
    Cbrt,
    Power,
    Exp,
    Ln,
    Log,
    Sin,
    Cos,
    Tan,
    Asin,
    Acos,
    Atan,
    Atan2,
    Radians,
    Degrees,
    BitAnd,
    BitOr,
    BitXor,
    BitNot,
    ShiftLeft,
    ShiftRight,
    Gcd,
    Lcm,
    WidthBucket,
    Sinh,
    Cosh,
    Tanh,
    /// See [`Expr::deviation`](crate::Expr::deviation).
    Deviation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TextFunction {
    Length,
    OctetLength,
    Lower,
    Upper,
    Initcap,
    Reverse,
    Ascii,
    Chr,
    /// `||`, which unlike `concat_ws` is null if either side is.
    Append,
    ConcatWs,
    Substring,
    Left,
    Right,
    Strpos,
    StartsWith,
    SplitPart,
    Btrim,
    Ltrim,
    Rtrim,
    Lpad,
    Rpad,
    Repeat,
    Replace,
    Translate,
    Like,
    Ilike,
    /// `~`.
    Matches,
    /// `~*`.
    MatchesAnyCase,
    /// `substring` by a regular expression.
    Matched,
    RegexpReplace,
    Overlay,
    Md5,
    ToHex,
    /// `to_char` of a number.
    FormatNumber,
    StringToArray,
    RegexpMatch,
    RegexpSubstr,
    RegexpCount,
    RegexpSplit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TimeFunction {
    DateTrunc(Unit),
    /// Gives an integer where the field is one, so that casting it to one costs nothing.
    Extract(Unit),
    /// See [`Expr::shift`](crate::Expr::shift).
    Shift,
    DateBin,
    Age,
    ToChar,
    ToTimestamp,
    MakeDate,
    JustifyHours,
    JustifyDays,
    MakeTimestamp,
    /// The inverse of `ToChar`.
    FromChar,
    JustifyInterval,
    /// `AT TIME ZONE`, of a time and then a zone.
    InZone,
    /// `date_trunc` of an instant, by the clocks of a zone.
    TruncInZone(Unit),
}

/// The steps before and after a sum that let it be exact. Only the planner calls them, as through
/// [`Expr::split_limbs`](crate::Expr::split_limbs).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SumFunction {
    HighLimb,
    LowLimb,
    JoinLimbs,
    ExactNumeric,
    WithScale,
    Mean,
    Months,
    Days,
    Micros,
    JoinInterval,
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
    /// Whether it is true of two values that are in this `order`.
    #[inline]
    pub fn holds(self, order: Ordering) -> bool {
        // A bit each for less, equal and greater, from the right, so that a loop over rows has no branch.
        let accepted: u8 = match self {
            Self::Eq => 0b010,
            Self::Ne => 0b101,
            Self::Lt => 0b001,
            Self::Le => 0b011,
            Self::Gt => 0b100,
            Self::Ge => 0b110,
        };
        accepted >> (order as i8 + 1) & 1 == 1
    }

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
