//! What it takes to build `sum` and `avg` of every type from sums of words and of numerics.
//!
//! A standing sum must forget a row exactly when the row is retracted, so nothing may round or overflow on the way.
//! Each value is split into parts that add exactly, and the sums of the parts are put together afterwards.

use std::ops::Range;

use deltaflow_model::{Column, Diff, Strings, Type, ValueRef};

use crate::numeric::{MAX_PRECISION, Numeric, numeric_type};
use crate::{Expr, Function, SumFunction};

/// For each of `group_count` groups, the exact sum of its numerics in the `terms`. Each term gives numerics, how many
/// times to take each, and whose it is. Nulls count as zero.
///
/// A sum has no more decimals than its value needs, so it does not depend on rows that have come and gone.
pub fn sum_numerics(terms: &[(&Column, &[Diff], &[u32])], group_count: usize) -> Column {
    let mut sums = vec![Numeric::default(); group_count];
    let values = terms.iter().flat_map(|&(numerics, diffs, groups)| numerics.strings().iter().zip(diffs).zip(groups));
    for ((encoded, &diff), &group) in values {
        if !encoded.is_empty() {
            let sum = &mut sums[group as usize];
            *sum = std::mem::take(sum).plus(Numeric::decode(encoded).times(diff.into()));
        }
    }
    encode_all(sums.into_iter())
}

/// For each of `ranges`, `base` plus the `numerics` in it, as [`sum_numerics`] would have it.
pub fn sum_numeric_ranges(numerics: &Column, base: ValueRef<'_>, ranges: impl Iterator<Item = Range<usize>>) -> Column {
    let decode =
        |value| if let ValueRef::Bytes(encoded) = value { Numeric::decode(encoded) } else { Numeric::default() };
    let mut before = vec![Numeric::default()];
    for (row, value) in numerics.iter().enumerate() {
        before.push(before[row].clone().plus(decode(value)));
    }
    encode_all(ranges.map(|range| before[range.end].clone().minus(before[range.start].clone()).plus(decode(base))))
}

fn encode_all(sums: impl Iterator<Item = Numeric>) -> Column {
    let mut strings = Strings::with_capacity(sums.size_hint().0);
    let mut encoded = Vec::new();
    for sum in sums {
        encoded.clear();
        sum.trim().encode(&mut encoded);
        strings.push(&encoded);
    }
    strings.into()
}

/// Of these, only [`Expr::join_interval`] can fail.
impl Expr {
    /// The high and low halves of a bigint, as bigints, whose sums don't overflow below 2^31 rows.
    pub fn split_limbs(self) -> [Self; 2] {
        [SumFunction::HighLimb, SumFunction::LowLimb].map(|limb| step(limb, [self.clone()], Type::Int8))
    }

    /// The numeric that the sums of those halves stand for.
    pub fn join_limbs(high: Self, low: Self) -> Self {
        step(SumFunction::JoinLimbs, [high, low], numeric_type(29, 0))
    }

    /// The exact value of a float, as a numeric; null for NaN and the infinities. The cast back rounds correctly.
    pub fn exact_numeric(self) -> Self {
        step(SumFunction::ExactNumeric, [self], Type::Numeric(None))
    }

    /// A numeric padded with zeros to `scale` decimals. If that is a literal, the type says so.
    pub fn with_scale(self, scale: Self) -> Self {
        let ty = scale.as_word().map_or(Type::Numeric(None), |scale| numeric_type(MAX_PRECISION.into(), scale as i32));
        step(SumFunction::WithScale, [self, scale], ty)
    }

    /// `self / count` for a numeric, a double or an interval, as `avg` divides; null if the count is zero.
    pub fn mean(self, count: Self) -> Self {
        let ty = if let Type::Numeric(_) = self.ty() { Type::Numeric(None) } else { self.ty() };
        step(SumFunction::Mean, [self, count], ty)
    }

    /// An interval's months, days and microseconds, as bigints.
    pub fn split_interval(self) -> [Self; 3] {
        [SumFunction::Months, SumFunction::Days, SumFunction::Micros].map(|part| step(part, [self.clone()], Type::Int8))
    }

    /// The interval with these months, days (bigints) and microseconds (a numeric).
    pub fn join_interval(months: Self, days: Self, micros: Self) -> Self {
        step(SumFunction::JoinInterval, [months, days, micros], Type::Interval)
    }
}

fn step<const N: usize>(function: SumFunction, arguments: [Expr; N], ty: Type) -> Expr {
    Expr::Call(Function::Sum(function), arguments.into(), ty)
}
