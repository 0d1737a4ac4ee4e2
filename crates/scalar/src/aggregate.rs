//! Building blocks that express `sum` and `avg` of every type as sums of 64-bit words and of numerics.
//!
//! An incrementally maintained sum must undo a row exactly when the row is retracted, so no step may round or overflow.
//! Each value is split into parts that add exactly, and the sums of the parts are combined afterwards.

use std::ops::Range;

use deltaflow_model::{Column, Diff, Strings, Type, ValueRef, diffs};

use crate::fallible::is_total_cast;
use crate::numeric::{Decimal, MAX_PRECISION, NAN, Numeric, numeric_type, scale_of};
use crate::types::TypeFamily;
use crate::{Expr, Function, SumFunction};

/// The type of a sum of integers. Fewer than 2^63 of them add up to less than 2^126, which has 38 digits.
pub const INTEGER_SUM_TYPE: Type = Type::Numeric(Some((38, 0)));

/// Returns the exact sum of each of `group_count` groups. Each term holds a column of numerics, the multiplicity of
/// each row, and the group of each row. Nulls count as zero, and so does `NaN`, which no retraction could undo.
///
/// A sum has no more decimals than its value needs, so it does not depend on rows that were added and then retracted.
pub fn sum_numerics(terms: &[(&Column, &[Diff], &[u32])], group_count: usize) -> Column {
    // Each sum is kept in two parts. The large one takes the values that would overflow the small one, and is rarely
    // needed.
    let mut small = vec![Decimal::default(); group_count];
    let mut large: Vec<Numeric> = Vec::new();
    let values = terms.iter().flat_map(|&(numerics, diffs, groups)| numerics.strings().iter().zip(diffs).zip(groups));
    for ((encoded, &diff), &group) in values.filter(|((encoded, _), _)| !encoded.is_empty() && *encoded != NAN) {
        let group = group as usize;
        match Decimal::decode(encoded).and_then(|value| small[group].plus(value.times(Decimal::new(diff, 0))?)) {
            Some(sum) => small[group] = sum,
            None => {
                large.resize(group_count, Numeric::default());
                large[group] = std::mem::take(&mut large[group]).plus(Numeric::decode(encoded).times(diff.into()));
            }
        }
    }
    if large.is_empty() {
        return encode_all(small.into_iter(), |sum, out| sum.trim().encode(out));
    }
    encode_all(large.into_iter().zip(small), |(large, small), out| large.plus(small.into()).trim().encode(out))
}

/// Returns the exact sum of each of `group_count` groups of integers, in the same form as [`sum_numerics`].
///
/// 128 bits hold the sum of 2^64 integers, which is more rows than can be added and retracted at one time.
pub fn sum_integers(integers: &[i64], diffs: &[Diff], groups: &[u32], group_count: usize) -> Column {
    let mut sums = vec![0_i128; group_count];
    for ((&integer, &diff), &group) in integers.iter().zip(diffs).zip(groups) {
        let sum = &mut sums[group as usize];
        *sum = sum.checked_add(i128::from(integer) * i128::from(diff)).unwrap_or_else(|| diffs::overflow());
    }
    encode_all(sums.into_iter(), |sum, out| Decimal::new(sum, 0).encode(out))
}

/// For each of `ranges`, returns the base that comes with it plus the `numerics` in that range, in the same form as [`sum_numerics`].
pub fn sum_numeric_ranges<'a>(numerics: &Column, ranges: impl Iterator<Item = (Range<usize>, ValueRef<'a>)>) -> Column {
    let decode = |value| match value {
        ValueRef::Bytes(encoded) if encoded != NAN => Numeric::decode(encoded),
        _ => Numeric::default(),
    };
    // `before[i]` is the sum of the first `i` rows, so the sum of a range takes one subtraction.
    let mut before = vec![Numeric::default()];
    for (row, value) in numerics.iter().enumerate() {
        before.push(before[row].clone().plus(decode(value)));
    }
    let sums =
        ranges.map(|(range, base)| before[range.end].clone().minus(before[range.start].clone()).plus(decode(base)));
    encode_all(sums, |sum, out| sum.trim().encode(out))
}

fn encode_all<T>(sums: impl Iterator<Item = T>, encode: impl Fn(T, &mut Vec<u8>)) -> Column {
    let mut strings = Strings::with_capacity(sums.size_hint().0);
    let mut encoded = Vec::new();
    for sum in sums {
        encoded.clear();
        encode(sum, &mut encoded);
        strings.push(&encoded);
    }
    strings.into()
}

/// The steps before and after an exact sum. Only [`Expr::join_interval`] and [`Expr::float_quotient`] can fail.
impl Expr {
    /// The integer that this expression casts to a numeric, if that is all that it does. [`sum_integers`] can sum such
    /// an integer without the cast.
    pub fn widened_integer(&self) -> Option<&Self> {
        let Self::Call(Function::Cast, arguments, ty @ Type::Numeric(_)) = self else { return None };
        let is_unchanged = scale_of(*ty).is_none_or(|scale| scale == 0) && is_total_cast(&arguments[0], *ty);
        (TypeFamily::of(arguments[0].ty()) == TypeFamily::Integer && is_unchanged).then(|| &arguments[0])
    }

    /// The exact value of a float, as a numeric; null for NaN and the infinities. The cast back rounds correctly.
    pub fn exact_numeric(self) -> Self {
        step(SumFunction::ExactNumeric, [self], Type::Numeric(None))
    }

    /// Pads a numeric with zeros to `scale` decimals. If `scale` is a literal, the result's type records it.
    pub fn with_scale(self, scale: Self) -> Self {
        let ty = scale.as_word().map_or(Type::Numeric(None), |scale| numeric_type(MAX_PRECISION.into(), scale as i32));
        step(SumFunction::WithScale, [self, scale], ty)
    }

    /// `self / count` for a numeric, a double or an interval, as `avg` divides; null if the count is zero.
    pub fn mean(self, count: Self) -> Self {
        let ty = if let Type::Numeric(_) = self.ty() { Type::Numeric(None) } else { self.ty() };
        step(SumFunction::Mean, [self, count], ty)
    }

    /// The quotient of two numerics, as a double. It fails if that is too large, and is zero if that is too small.
    pub fn float_quotient(self, divisor: Self) -> Self {
        step(SumFunction::FloatQuotient, [self, divisor], Type::Float8)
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
