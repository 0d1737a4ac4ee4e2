//! The dates and timestamps `infinity` and `-infinity`, which are the greatest and the least word.
//!
//! A function that moves a time leaves an infinite one as it is. One that measures a time, such as a difference, has no
//! value for it. The error is not raised by that function, but by a [check](Expr::finite) around its operand, so that the
//! planner can leave the check out where it is not needed, and keep all its rules for such functions.
//!
//! Invariant: whoever takes a check away sees to it that the query fails if the operand is ever infinite. The function then
//! gives a harmless number, which nobody reads. See `journal/infinity-and-nan.md`.

use std::collections::BTreeSet;

use deltaflow_model::{Type, Value, is_infinite_time};

use crate::types::TypeFamily;
use crate::{Expr, Function, TimeFunction};

/// The word of `infinity`, for a date as for a timestamp.
pub const FUTURE: i64 = i64::MAX;
/// The word of `-infinity`.
pub const PAST: i64 = i64::MIN;

/// The number that stands for a date or a timestamp in Parquet. As in DuckDB, the infinities are the greatest number of
/// its width and the negation of that.
#[inline]
pub fn to_parquet(word: i64, ty: Type) -> i64 {
    if is_infinite_time(word) && is_time(ty) { word.signum() * greatest_in_parquet(ty) } else { word }
}

/// Reads what [`to_parquet`] wrote.
#[inline]
pub fn from_parquet(number: i64, ty: Type) -> i64 {
    match number {
        _ if number.unsigned_abs() != greatest_in_parquet(ty).unsigned_abs() || !is_time(ty) => number,
        0.. => FUTURE,
        _ => PAST,
    }
}

#[inline]
fn greatest_in_parquet(ty: Type) -> i64 {
    if ty == Type::Date { i32::MAX.into() } else { i64::MAX }
}

/// Whether `ty` is that of dates or of timestamps.
pub fn is_time(ty: Type) -> bool {
    matches!(TypeFamily::of(ty), TypeFamily::Date | TypeFamily::Timestamp)
}

/// Applies `change` to a date or a timestamp, unless that is infinite.
#[inline]
pub(crate) fn if_finite(time: i64, change: impl FnOnce(i64) -> i64) -> i64 {
    if is_infinite_time(time) { time } else { change(time) }
}

/// The distance between two dates or two timestamps, in their own unit. It is zero if either is infinite.
#[inline]
pub(crate) fn distance(end: i64, start: i64) -> i64 {
    if is_infinite_time(end) || is_infinite_time(start) { 0 } else { end.saturating_sub(start) }
}

/// The text of a date or a timestamp, if it is infinite.
#[inline]
pub(crate) fn name(time: i64) -> Option<&'static [u8]> {
    match time {
        FUTURE => Some(b"infinity"),
        PAST => Some(b"-infinity"),
        _ => None,
    }
}

impl Expr {
    /// The same value, or an error for a row in which it is an infinite date or timestamp.
    pub fn finite(self) -> Self {
        let ty = self.ty();
        if self.may_be_infinite() { Self::Call(Function::Time(TimeFunction::Finite), vec![self], ty) } else { self }
    }

    /// If this is a [check](Self::finite), the value that it checks.
    pub fn checked_time(&self) -> Option<&Self> {
        if let Self::Call(Function::Time(TimeFunction::Finite), only, _) = self { only.first() } else { None }
    }

    /// Takes away each [check](Self::finite) of a value that `is_unneeded` selects, beginning with the innermost.
    pub fn drop_finite_checks(&mut self, is_unneeded: &mut impl FnMut(&Self) -> bool) {
        self.rewrite(&mut |part| {
            if part.checked_time().is_some_and(&mut *is_unneeded)
                && let Self::Call(_, only, _) = part
            {
                *part = only.remove(0);
            }
        });
    }

    /// Whether a date or a timestamp is one of these `infinities`.
    pub fn is_among_infinities(self, infinities: impl IntoIterator<Item = i64>) -> Self {
        let ty = self.ty();
        let listed = infinities.into_iter().map(|word| Self::Literal(word.into(), ty));
        Self::Call(Function::In, [self].into_iter().chain(listed).collect(), Type::Bool)
    }

    /// Whether this is the literal `infinity` or `-infinity`.
    pub fn is_infinite_literal(&self) -> bool {
        matches!(self, Self::Literal(Value::Word(word), ty) if is_time(*ty) && is_infinite_time(*word))
    }

    /// Whether the expression is an infinite date or timestamp for some row.
    pub(crate) fn may_be_infinite(&self) -> bool {
        [PAST, FUTURE].into_iter().any(|infinity| self.sources_of(infinity).is_none_or(|columns| !columns.is_empty()))
    }

    /// The columns of which one must be `infinity`, which is [`PAST`] or [`FUTURE`], for the expression to have that value.
    /// It is `None` if the value can come about in another way, as it can by a cast of a text.
    pub fn sources_of(&self, infinity: i64) -> Option<BTreeSet<usize>> {
        use TimeFunction::*;
        let of_any = |parts: &mut dyn Iterator<Item = &Self>| {
            let mut all = BTreeSet::new();
            for part in parts {
                all.append(&mut part.sources_of(infinity)?);
            }
            Some(all)
        };
        let (function, operands) = match self {
            _ if !is_time(self.ty()) || *self == Self::time_parameter() => return Some(BTreeSet::new()),
            Self::Column(column, _) => return Some(BTreeSet::from([*column])),
            Self::Literal(value, _) => return (*value != Value::Word(infinity)).then(BTreeSet::new),
            Self::Call(function, operands, _) => (*function, operands),
            _ => return of_any(&mut self.children()),
        };
        // `least(valid_to, now())` is never `infinity`, whatever the column holds.
        let capping = if infinity == FUTURE { Function::Least } else { Function::Greatest };
        match function {
            Function::Least | Function::Greatest => {
                let each = Vec::from_iter(operands.iter().map(|operand| operand.sources_of(infinity)));
                let is_cap = |(operand, sources): (&Self, &Option<BTreeSet<usize>>)| {
                    sources.as_ref().is_some_and(BTreeSet::is_empty) && !operand.nullable(&|_| true)
                };
                if function == capping && operands.iter().zip(&each).any(is_cap) {
                    return Some(BTreeSet::new());
                }
                Some(each.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
            }
            Function::Time(Finite | MakeDate | MakeTimestamp | FromChar) => Some(BTreeSet::new()),
            Function::Time(DateBin) => operands[1].sources_of(infinity),
            Function::Add
            | Function::Subtract
            | Function::Cast
            | Function::NullIf
            | Function::OrNull
            | Function::Time(DateTrunc(_) | TruncInZone(_) | InZone | RoundTime(_) | Shift)
                if is_time(operands[0].ty()) =>
            {
                operands[0].sources_of(infinity)
            }
            _ => None,
        }
    }
}

/// Puts a [check](Expr::finite) around each of the `arguments` that `function` measures.
pub(crate) fn with_checks(function: Function, arguments: Vec<Expr>) -> Vec<Expr> {
    let first_measured = match function {
        Function::Subtract if is_time(arguments[1].ty()) => 0,
        Function::Time(TimeFunction::Age) => 0,
        Function::Time(TimeFunction::Extract(unit)) if unit.grows_forever() => 0,
        Function::Time(TimeFunction::DateBin) => 2,
        _ => return arguments,
    };
    arguments.into_iter().enumerate().map(|(at, it)| if at < first_measured { it } else { it.finite() }).collect()
}
