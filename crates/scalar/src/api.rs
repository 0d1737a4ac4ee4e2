//! Signatures whose bodies are on their way.
#![allow(unused_variables, clippy::todo)]

use deltaflow_model::{Chunk, Column, Diff, Error, Result, Type, Value, ValueRef};
use serde::{Deserialize, Serialize};

use crate::Expr;

/// Keeps the rows that pass every `filter`, and computes `project` for them. The filters are one `AND`.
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
    pub fn apply(&self, input: &Chunk) -> Mapped {
        todo!()
    }
    pub fn can_fail(&self) -> bool {
        self.filter.iter().chain(&self.project).any(Expr::can_fail)
    }
}

/// For each of `group_count` groups, the exact sum of its `numerics`, each taken `diffs` times. Nulls count as zero.
/// A sum has no more decimals than its value needs, so it does not depend on rows that have come and gone.
pub fn sum_numerics(numerics: &Column, diffs: &[Diff], groups: &[u32], group_count: usize) -> Column {
    todo!()
}

/// How freely a value may change type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    Implicit,
    Assignment,
    Explicit,
}

/// The form of a function that suits some arguments.
pub struct Signature {
    /// The type that each argument is taken as. Give an untyped literal, null or parameter this type.
    pub parameters: Vec<Type>,
}

impl Signature {
    /// Chooses among the forms of `name`; `None` stands for an argument that has no type yet.
    /// `name` is a function in lower case (`date_trunc`, `greatest`, `least`, `nullif`, `coalesce`, `extract` (field as
    /// text, source), `substring`, `strpos`, `btrim`, `ltrim`, `rtrim`, `timezone` (zone, value), ...) or an operator:
    /// `+ - * / % ^ & | # << >> || = <> < <= > >= ~ ~* !~ !~*`, `like` and `ilike` (text, pattern[, escape]),
    /// `is not distinct from`, `in` (value, items...). `-` and `+` also take one argument.
    pub fn resolve(name: &str, arguments: &[Option<Type>]) -> Result<Self> {
        todo!()
    }
    /// Calls it, casting the arguments as needed.
    pub fn call(&self, arguments: Vec<Expr>) -> Result<Expr> {
        todo!()
    }
}

/// The type that the branches of `construct` (`CASE`, `UNION`, `VALUES`) are all cast to. Text, if none has a type.
pub fn common_type(construct: &str, types: &[Option<Type>]) -> Result<Type> {
    todo!()
}

impl Expr {
    /// [`Signature::resolve`] and [`Signature::call`], for arguments that all have types.
    pub fn call(name: &str, arguments: Vec<Self>) -> Result<Self> {
        todo!()
    }
    /// The result has exactly the type `to`.
    pub fn cast(self, to: Type, coercion: Coercion) -> Result<Self> {
        todo!()
    }
    /// A quoted literal, read as `ty`.
    pub fn parse(text: &str, ty: Type) -> Result<Self> {
        todo!()
    }
    /// An unquoted number: `integer`, `bigint` or `numeric`, whichever first holds it.
    pub fn number(text: &str) -> Result<Self> {
        todo!()
    }
    /// Computes the parts that are constant, unless they fail, and simplifies the logic around them.
    pub fn fold(self) -> Self {
        todo!()
    }
    /// The value of an expression that reads no column and does not mention `now()`.
    pub fn evaluate_constant(&self) -> Result<Value> {
        todo!()
    }
    /// Whether some row might make it fail.
    pub fn can_fail(&self) -> bool {
        todo!()
    }
    /// Whether it might be null, given which columns might.
    pub fn nullable(&self, column: &impl Fn(usize) -> bool) -> bool {
        todo!()
    }
    /// Whether it is sure to be null when all these columns are.
    pub fn propagates_null(&self, column: &impl Fn(usize) -> bool) -> bool {
        todo!()
    }
    /// Whether it is sure not to be true when all these columns are null.
    pub fn rejects_null(&self, column: &impl Fn(usize) -> bool) -> bool {
        todo!()
    }

    /// The high and low halves of a bigint, as bigints, whose sums don't overflow below 2^31 rows. Never fails.
    pub fn split_limbs(self) -> [Self; 2] {
        todo!()
    }
    /// The numeric (of scale 0) that the sums of those halves stand for. Never fails.
    pub fn join_limbs(high: Self, low: Self) -> Self {
        todo!()
    }
    /// The exact value of a float, as a numeric; null for NaN and the infinities. Never fails.
    /// The cast back to a float rounds correctly.
    pub fn exact_numeric(self) -> Self {
        todo!()
    }
    /// A numeric padded with zeros to `scale` (an integer expression) decimals. Never fails. If `scale` is a literal,
    /// the type says so. The scale of a value is `Expr::call("scale", ..)`.
    pub fn with_scale(self, scale: Self) -> Self {
        todo!()
    }
    /// `self / count` for a numeric, double or interval and a bigint count, as `avg` divides; null if the count is
    /// zero. Never fails.
    pub fn mean(self, count: Self) -> Self {
        todo!()
    }
    /// An interval's months, days and microseconds, as bigints. Never fails.
    pub fn split_interval(self) -> [Self; 3] {
        todo!()
    }
    /// The interval with these months, days (bigints) and microseconds (a numeric).
    pub fn join_interval(months: Self, days: Self, micros: Self) -> Self {
        todo!()
    }
}

/// Columns show as `#0`, `#1`.
impl std::fmt::Display for Expr {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        todo!()
    }
}

/// Values as text.
pub mod text {
    use super::*;
    /// Reads `text` as PostgreSQL would for a column of type `ty` (RFC 3339 too), rounding or refusing to fit it.
    /// Text is borrowed, and a numeric or an interval is encoded in `scratch`, so nothing is allocated.
    pub fn parse<'a>(text: &'a str, ty: Type, scratch: &'a mut Vec<u8>) -> Result<ValueRef<'a>> {
        todo!()
    }
    /// Appends what PostgreSQL would send in its text format; nothing for a null.
    pub fn print(value: ValueRef<'_>, ty: Type, out: &mut Vec<u8>) {
        todo!()
    }
    /// Appends a timestamp, in Unix microseconds, as `2027-01-01T03:00:00.25Z`, without quotes.
    pub fn print_rfc3339(micros: i64, out: &mut Vec<u8>) {
        todo!()
    }
}

/// Values in PostgreSQL's binary format.
pub mod binary {
    use super::*;
    pub fn parse(bytes: &[u8], ty: Type) -> Result<Value> {
        todo!()
    }
    /// Appends the value, without its length; nothing for a null.
    pub fn print(value: ValueRef<'_>, ty: Type, out: &mut Vec<u8>) {
        todo!()
    }
}

/// Refuses a word that is outside the range of `ty` (integers, dates, timestamps). For values that don't come as text.
pub fn check_range(word: i64, ty: Type) -> Result<i64> {
    todo!()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    pub fn decode(bytes: &[u8]) -> Self {
        todo!()
    }
    pub fn encode(self, out: &mut Vec<u8>) {
        todo!()
    }
    /// Its length in microseconds, taking a month as 30 days.
    pub fn span(self) -> i128 {
        todo!()
    }
}

impl std::str::FromStr for Interval {
    type Err = Error;
    fn from_str(text: &str) -> Result<Self> {
        todo!()
    }
}
