//! Computes calls on numerics in machine integers, and passes their results on without encoding them.
//!
//! In `floor(extract(epoch FROM a - b) / 60)::bigint`, the subtraction gives a count of microseconds, `extract` reads
//! that count as seconds with six decimals, and the division waits for `floor`, with which it takes one instruction.
//!
//! Invariant: a call is computed here only if every row succeeds and fits in a [`Decimal`]. Otherwise its operands are
//! encoded and the general code computes it, so a value does not depend on which of the two was used.

use std::rc::Rc;

use deltaflow_model::{Column, Strings, Type, is_infinite_time};

use super::call::with_nulls;
use super::{Computed, Evaluated};
use crate::calendar::{MINUTE, Unit};
use crate::numeric::{Decimal, Numeric, Rounding};
use crate::types::{TypeFamily, range};
use crate::{Expr, Function, Interval, MathFunction, SumFunction, TimeFunction, infinity};

/// The scale at which a count of microseconds is a count of seconds.
const SECONDS: u32 = 6;

/// A numeric for each row, or the seconds between two timestamps. A literal has one value, which stands for all rows.
#[derive(Clone)]
pub(super) struct Decimals {
    values: Rc<Vec<Decimal>>,
    /// What each value has yet to be divided by. The divisor is not zero in any row that is not null.
    divisors: Option<Rc<Vec<Decimal>>>,
    /// The mask of null rows. It may be empty if there are none.
    nulls: Rc<[bool]>,
    len: usize,
}

/// A call whose operands may be [`Decimals`].
pub(super) struct DecimalCall<'a> {
    pub(super) arguments: &'a [Expr],
    pub(super) operands: &'a [Computed],
    /// The type of the result.
    pub(super) ty: Type,
    pub(super) len: usize,
}

impl DecimalCall<'_> {
    /// Computes the call, or returns `None` if the general code must.
    pub(super) fn apply(&self, function: Function) -> Option<Computed> {
        use TypeFamily::{Integer, Interval, Numeric, Timestamp};
        let family = |argument: usize| TypeFamily::of(self.arguments[argument].ty());
        let is_decimals = |operand: &Computed| matches!(operand, Computed::Decimals(_));
        match (function, TypeFamily::of(self.arguments.first()?.ty())) {
            (Function::Compare(_), _) if self.arguments.iter().any(|side| side.ty() == Type::Bytea) => None,
            // Stored values compare as their bytes do, which is quicker than decoding them.
            (Function::Compare(comparison), _) if self.operands.iter().any(is_decimals) => {
                self.words(self.pairs()?.map(|a, b| Some(comparison.holds(a.compare(b)?).into()))?)
            }
            (Function::Cast, Integer) if TypeFamily::of(self.ty) == Numeric => self.unary(|a| a.fit(self.ty)),
            (Function::Subtract, Timestamp) if family(1) == Timestamp => self.span(),
            (Function::Time(TimeFunction::Extract(Unit::Epoch)), Interval) if is_decimals(&self.operands[0]) => {
                Some(self.operands[0].clone())
            }
            (Function::Time(TimeFunction::Extract(unit @ (Unit::Epoch | Unit::Second))), Timestamp) => {
                let seconds =
                    |at: i64| Decimal::new(if unit == Unit::Epoch { at } else { at.rem_euclid(MINUTE) }, SECONDS);
                let timestamps = self.column(0).filter(|it| !it.words().iter().copied().any(is_infinite_time))?;
                self.decimals((timestamps.words().iter().copied().map(seconds).collect(), self.nulls_of(timestamps)))
            }
            (_, Numeric) => self.of_numerics(function),
            _ => None,
        }
    }

    fn of_numerics(&self, function: Function) -> Option<Computed> {
        use MathFunction::*;
        let scale = || self.arguments.get(1).map_or(Some(0), |scale| u16::try_from(scale.as_word()?).ok());
        let round = |rounding| self.decimals(self.rounded(scale()?.into(), rounding, Some)?);
        match function {
            Function::Add => self.decimals(self.pairs()?.map(Decimal::plus)?),
            Function::Subtract => self.decimals(self.pairs()?.map(Decimal::minus)?),
            Function::Multiply => self.decimals(self.pairs()?.map(Decimal::times)?),
            Function::Modulo => self.decimals(self.pairs()?.map(Decimal::remainder)?),
            Function::Divide | Function::Sum(SumFunction::Mean) => self.quotient(function != Function::Divide),
            Function::NullIf => self.null_if(),
            Function::Negate => self.unary(Decimal::negate),
            Function::Math(Abs) => self.unary(Decimal::abs),
            Function::Math(TrimScale) | Function::Canonical => self.unary(|a| Some(a.trim())),
            Function::Math(Round) | Function::Sum(SumFunction::WithScale) => round(Rounding::Nearest),
            Function::Math(Trunc) => round(Rounding::TowardZero),
            Function::Math(Ceil) => round(Rounding::Up),
            Function::Math(Floor) => round(Rounding::Down),
            Function::Math(Scale) => self.words(self.operand(0)?.map(|a| Some(a.scale().into()))?),
            Function::Cast => self.cast(),
            _ => None,
        }
    }

    fn cast(&self) -> Option<Computed> {
        match self.ty {
            Type::Int2 | Type::Int4 | Type::Int8 => {
                let range = range(self.ty);
                let integer = |a: Decimal| i64::try_from(a.coefficient()).ok().filter(|word| range.contains(word));
                self.words(self.rounded(0, Rounding::Nearest, integer)?)
            }
            Type::Float8 => self.words(self.operand(0)?.map(|a| a.to_float().map(deltaflow_model::float_to_word))?),
            Type::Numeric(Some((_, scale))) => {
                self.decimals(self.rounded(scale.into(), Rounding::Nearest, |a| a.fit(self.ty))?)
            }
            Type::Numeric(None) => matches!(self.operands[0], Computed::Decimals(_)).then(|| self.operands[0].clone()),
            _ => None,
        }
    }

    /// The time from the second timestamp to the first.
    fn span(&self) -> Option<Computed> {
        let ends = self.column(0)?;
        let starts = self.column(1)?;
        let seconds = |row| Decimal::new(infinity::distance(at(ends.words(), row), at(starts.words(), row)), SECONDS);
        self.decimals(((0..self.len).map(seconds).collect(), either(&self.nulls_of(ends), &self.nulls_of(starts))))
    }

    /// Pairs the dividends with their divisors, and leaves the division to the reader, which often rounds the result.
    fn quotient(&self, is_null_for_zero: bool) -> Option<Computed> {
        let mut quotient = self.pairs()?.0;
        let divisors = quotient.divisors.as_deref()?;
        if divisors.iter().any(|divisor| divisor.is_zero()) {
            let is_null = |row| quotient.is_null(row);
            let is_zero = |row| at(divisors, row).is_zero();
            if !is_null_for_zero && (0..self.len).any(|row| is_zero(row) && !is_null(row)) {
                return None;
            }
            quotient.nulls = (0..self.len).map(|row| is_null(row) || is_zero(row)).collect();
        }
        Some(Computed::Decimals(quotient))
    }

    fn null_if(&self) -> Option<Computed> {
        let values = self.operand(0)?;
        let (is_equal, _) = self.pairs()?.map(|a, b| Some(a.compare(b)?.is_eq()))?;
        Some(Computed::Decimals(Decimals { nulls: either(&values.nulls, &is_equal.into()), ..values }))
    }

    /// Rounds the first operand to `scale` decimals, and passes each result through `finish`.
    #[inline]
    fn rounded<T: Default>(
        &self,
        scale: u32,
        rounding: Rounding,
        finish: impl Fn(Decimal) -> Option<T>,
    ) -> Option<Results<T>> {
        match &self.operands[0] {
            Computed::Decimals(quotient) if quotient.divisors.is_some() => {
                DecimalPairs(quotient.clone()).map(|a, b| finish(a.over_rounded(b, scale, rounding)?))
            }
            _ => self.operand(0)?.map(|a| finish(a.round(scale, rounding)?)),
        }
    }

    #[inline]
    fn unary(&self, operation: impl Fn(Decimal) -> Option<Decimal>) -> Option<Computed> {
        self.decimals(self.operand(0)?.map(operation)?)
    }

    fn pairs(&self) -> Option<DecimalPairs> {
        let left = self.operand(0)?;
        let right = self.operand(1)?;
        Some(DecimalPairs(Decimals { nulls: either(&left.nulls, &right.nulls), divisors: Some(right.values), ..left }))
    }

    /// An operand as decimals with no division pending. An interval gives its length, which is only fit for comparing.
    fn operand(&self, argument: usize) -> Option<Decimals> {
        if let Computed::Decimals(decimals) = &self.operands[argument] {
            return decimals.divided();
        }
        let column = self.column(argument)?;
        let values = match TypeFamily::of(self.arguments[argument].ty()) {
            TypeFamily::Integer => column.words().iter().map(|&word| Decimal::new(word, 0)).collect(),
            TypeFamily::Numeric => decode_all(column, Decimal::decode)?,
            TypeFamily::Interval => {
                decode_all(column, |bytes| Some(Decimal::new(Interval::decode(bytes).span(), SECONDS)))?
            }
            _ => return None,
        };
        Some(Decimals::new((values, self.nulls_of(column)), self.len))
    }

    /// An operand that is a column, unless it has failed for some row.
    fn column(&self, argument: usize) -> Option<&Column> {
        match &self.operands[argument] {
            Computed::Stored(Evaluated { column, failures }) if failures.is_empty() => Some(column),
            _ => None,
        }
    }

    fn nulls_of(&self, column: &Column) -> Rc<[bool]> {
        column.nulls().map_or_else(Rc::default, |nulls| (0..self.len).map(|row| at(nulls, row)).collect())
    }

    fn decimals(&self, results: Results<Decimal>) -> Option<Computed> {
        Some(Computed::Decimals(Decimals::new(results, self.len)))
    }

    fn words(&self, (words, nulls): Results<i64>) -> Option<Computed> {
        Some(Computed::Stored(with_nulls(words.into(), &nulls).into()))
    }
}

/// A value for each row, and the mask of null rows.
type Results<T> = (Vec<T>, Rc<[bool]>);

/// The two operands of a call, of which the second takes the place of the divisors.
struct DecimalPairs(Decimals);

impl DecimalPairs {
    #[inline]
    fn map<T: Default>(&self, operation: impl Fn(Decimal, Decimal) -> Option<T>) -> Option<Results<T>> {
        let left = &self.0.values[..];
        let right = &self.0.divisors.as_ref()?[..];
        self.0.each_row(|row| operation(at(left, row), at(right, row)))
    }
}

impl Decimals {
    fn new((values, nulls): Results<Decimal>, len: usize) -> Self {
        debug_assert!(values.len() == len || values.len() == 1, "there is a value for each row, or one for all");
        Self { values: Rc::new(values), divisors: None, nulls, len }
    }

    /// Encodes the values as a column of `ty`.
    pub(super) fn stored(&self, ty: Type) -> Column {
        let mut strings = Strings::with_capacity(self.len);
        let mut encoded = Vec::new();
        for row in 0..self.len {
            let value = at(&self.values, row);
            encoded.clear();
            match self.divisors.as_ref().map(|divisors| at(divisors, row)) {
                _ if self.is_null(row) => {}
                None if ty == Type::Interval => Interval::of_span(value.coefficient()).encode(&mut encoded),
                None => value.encode(&mut encoded),
                Some(divisor) => match value.over(divisor) {
                    Some(quotient) => quotient.encode(&mut encoded),
                    None => Numeric::from(value).over(divisor.into()).expect("no divisor is zero").encode(&mut encoded),
                },
            }
            strings.push(&encoded);
        }
        with_nulls(strings.into(), &self.nulls)
    }

    /// The values at `rows`.
    pub(super) fn gather(&self, rows: &[u32]) -> Self {
        let gather = |values: &Rc<Vec<Decimal>>| Rc::new(rows.iter().map(|&row| at(values, row as usize)).collect());
        Self {
            values: gather(&self.values),
            divisors: self.divisors.as_ref().map(gather),
            nulls: rows.iter().map(|&row| self.is_null(row as usize)).collect(),
            len: rows.len(),
        }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        self.len * size_of::<Decimal>()
    }

    /// The values after any pending division.
    fn divided(&self) -> Option<Self> {
        match self.divisors {
            None => Some(self.clone()),
            Some(_) => Some(Self::new(DecimalPairs(self.clone()).map(Decimal::over)?, self.len)),
        }
    }

    #[inline]
    fn map<T: Default>(&self, operation: impl Fn(Decimal) -> Option<T>) -> Option<Results<T>> {
        debug_assert!(self.divisors.is_none(), "the division comes first");
        let values = &self.values[..];
        self.each_row(|row| operation(at(values, row)))
    }

    /// Computes each row that is not null, and gives up at the first that has no result.
    #[inline]
    fn each_row<T: Default>(&self, compute: impl Fn(usize) -> Option<T>) -> Option<Results<T>> {
        let mut results = Vec::with_capacity(self.len);
        for row in 0..self.len {
            results.push(if self.is_null(row) { T::default() } else { compute(row)? });
        }
        Some((results, Rc::clone(&self.nulls)))
    }

    #[inline]
    fn is_null(&self, row: usize) -> bool {
        self.nulls.get(row).is_some_and(|&null| null)
    }
}

/// The value of a row, among `values` that may be a literal's single one.
#[inline]
fn at<T: Copy>(values: &[T], row: usize) -> T {
    values[row.min(values.len() - 1)]
}

/// Decodes a column of bytes. A null, whose slot is empty, gives zero.
fn decode_all(column: &Column, decode: impl Fn(&[u8]) -> Option<Decimal>) -> Option<Vec<Decimal>> {
    let mut values = Vec::with_capacity(column.len());
    for bytes in column.strings().iter() {
        values.push(if bytes.is_empty() { Decimal::default() } else { decode(bytes)? });
    }
    Some(values)
}

/// The rows that are null in either mask.
fn either(these: &Rc<[bool]>, those: &Rc<[bool]>) -> Rc<[bool]> {
    match (these.is_empty(), those.is_empty()) {
        (true, _) => Rc::clone(those),
        (_, true) => Rc::clone(these),
        _ => these.iter().zip(those.iter()).map(|(this, that)| this | that).collect(),
    }
}
