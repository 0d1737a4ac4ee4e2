//! Converts Arrow arrays to a table's columns. A value that does not fit its column makes its row malformed. No value
//! is wrapped or truncated, except that time finer than a microsecond is dropped.

use std::collections::hash_map::Entry;
use std::fmt::{self, Display, Write};

use arrow_array::cast::AsArray;
use arrow_array::types::{
    Date32Type, Date64Type, Decimal32Type, Decimal64Type, Decimal128Type, Decimal256Type, DecimalType,
    DurationMicrosecondType, DurationMillisecondType, DurationNanosecondType, DurationSecondType, Float32Type,
    Float64Type, Int8Type, Int16Type, Int32Type, Int64Type, IntervalDayTimeType, IntervalMonthDayNanoType,
    IntervalYearMonthType, Time32MillisecondType, Time32SecondType, Time64MicrosecondType, Time64NanosecondType,
    TimestampMicrosecondType, TimestampMillisecondType, TimestampNanosecondType, TimestampSecondType, UInt8Type,
    UInt16Type, UInt32Type, UInt64Type,
};
use arrow_array::{Array, ArrowPrimitiveType, GenericListArray, NullArray, OffsetSizeTrait};
use arrow_buffer::NullBuffer;
use arrow_schema::{DataType, IntervalUnit, TimeUnit};
use deltaflow_model::{Code, Error, Result, Type, ValueRef, float_to_word, is_infinite_time};
use deltaflow_scalar::infinity::{from_parquet, is_time};
use deltaflow_scalar::{Cost, Interval, array, check_range};
use foldhash::HashMap;

use crate::decode::builder::BatchBuilder;
use crate::decode::quota::Quota;

const MILLIS_PER_DAY: i64 = 86_400_000;

/// Whether arrays of this type are flat, or are lists of such, so that decoding one costs no more than its buffers.
pub(super) fn is_readable(data_type: &DataType) -> bool {
    use DataType::{Binary, Boolean, FixedSizeBinary, LargeBinary, Null};
    let is_plain = |ty: &DataType| {
        ty.is_primitive()
            || ty.is_string()
            || matches!(ty, Boolean | Null | Binary | LargeBinary | FixedSizeBinary(1..))
    };
    match data_type {
        DataType::Dictionary(keys, values) => keys.is_dictionary_key_type() && is_plain(values),
        DataType::List(element) | DataType::LargeList(element) => is_plain(element.data_type()),
        _ => is_plain(data_type),
    }
}

/// Appends the values of `array` to `column`, for the rows that the builder has opened.
pub(super) fn append(array: &dyn Array, column: usize, builder: &mut BatchBuilder<'_>) -> Result<()> {
    let (values, keys) = match array.as_any_dictionary_opt() {
        Some(dictionary) if dictionary.values().is_empty() => {
            return append(&NullArray::new(array.len()), column, builder);
        }
        Some(dictionary) => {
            // Each record batch looks through the whole dictionary for nulls and extremes.
            builder.quota.spend_nanos(dictionary.values().len())?;
            (dictionary.values().as_ref(), Some(dictionary.normalized_keys()))
        }
        None => (array, None),
    };
    Cells { len: array.len(), nulls: array.logical_nulls(), keys, values, ty: builder.ty(column), column, builder }
        .convert()
}

/// The error for a column that was sent as the Arrow type `found`, which cannot be converted to `wanted`.
pub(super) fn mismatch(name: &str, found: &DataType, wanted: impl Display) -> Error {
    Error::new(Code::TypeMismatch, format!("column \"{name}\" was sent as Arrow's {found}, which is not {wanted}"))
}

/// An Arrow array that is being appended to one column of the builder.
struct Cells<'a, 'table> {
    len: usize,
    nulls: Option<NullBuffer>,
    /// For a dictionary array, the index in `values` of each cell.
    keys: Option<Vec<usize>>,
    values: &'a dyn Array,
    ty: Type,
    column: usize,
    builder: &'a mut BatchBuilder<'table>,
}

impl Cells<'_, '_> {
    /// Chooses the conversion by the Arrow type and the column's type, and appends every cell.
    fn convert(self) -> Result<()> {
        use {DataType as Arrow, TimeUnit::*};
        let values = self.values;
        let ty = self.ty;
        match (values.data_type(), ty) {
            (Arrow::Null, _) => self.fill(|_, _| Ok(ValueRef::Null)),
            (Arrow::Utf8, _) => {
                let strings = values.as_string::<i32>();
                self.strings(|at, _| Ok(Ok(strings.value(at))))
            }
            (Arrow::LargeUtf8, _) => {
                let strings = values.as_string::<i64>();
                self.strings(|at, _| Ok(Ok(strings.value(at))))
            }
            // These values were sent as string views, and have not been checked for UTF-8 yet. See `unvalidated`.
            (Arrow::BinaryView, _) => {
                let views = values.as_binary_view();
                self.strings(|at, quota| {
                    quota.spend_nanos(views.value(at).len())?;
                    Ok(str::from_utf8(views.value(at)).map_err(|_| Error::new(Code::InvalidText, "not valid UTF-8")))
                })
            }
            (Arrow::Binary, Type::Bytea | Type::Uuid) => self.binaries(|at| values.as_binary::<i32>().value(at)),
            (Arrow::LargeBinary, Type::Bytea | Type::Uuid) => self.binaries(|at| values.as_binary::<i64>().value(at)),
            (Arrow::FixedSizeBinary(_), Type::Bytea | Type::Uuid) => {
                self.binaries(|at| values.as_fixed_size_binary().value(at))
            }
            (Arrow::List(_), Type::Array(_)) => self.lists(values.as_list::<i32>()),
            (Arrow::LargeList(_), Type::Array(_)) => self.lists(values.as_list::<i64>()),
            (Arrow::Time32(Second), Type::Time) => self.words::<Time32SecondType>(|time| micros(time.into(), Second)),
            (Arrow::Time32(Millisecond), Type::Time) => {
                self.words::<Time32MillisecondType>(|time| micros(time.into(), Millisecond))
            }
            (Arrow::Time64(Microsecond), Type::Time) => self.words::<Time64MicrosecondType>(Some),
            (Arrow::Time64(Nanosecond), Type::Time) => {
                self.words::<Time64NanosecondType>(|time| micros(time, Nanosecond))
            }
            (Arrow::Boolean, Type::Bool) => {
                let booleans = values.as_boolean();
                self.fill(|at, _| Ok(ValueRef::Word(booleans.value(at).into())))
            }
            (_, Type::Int2 | Type::Int4 | Type::Int8 | Type::Float4 | Type::Float8 | Type::Numeric(_)) => {
                self.numbers()
            }
            (Arrow::Date32, Type::Date) => self.words::<Date32Type>(|days| Some(days.into())),
            (Arrow::Date64, Type::Date) => self.words::<Date64Type>(|millis| Some(millis.div_euclid(MILLIS_PER_DAY))),
            (Arrow::Timestamp(unit, own_zone), Type::Timestamp | Type::TimestampTz) => {
                let zone = self.builder.times.zone.clone().filter(|_| own_zone.is_none() && ty == Type::TimestampTz);
                let instant =
                    |time, unit| micros(time, unit).map(|at| zone.as_ref().map_or(at, |zone| zone.instant(at)));
                match unit {
                    Second => self.words::<TimestampSecondType>(|time| instant(time, Second)),
                    Millisecond => self.words::<TimestampMillisecondType>(|time| instant(time, Millisecond)),
                    Microsecond if zone.is_none() => self.words::<TimestampMicrosecondType>(Some),
                    Microsecond => self.words::<TimestampMicrosecondType>(|time| instant(time, Microsecond)),
                    Nanosecond => self.words::<TimestampNanosecondType>(|time| instant(time, Nanosecond)),
                }
            }
            (number, Type::Timestamp | Type::TimestampTz) if number.is_numeric() => match self.builder.times.epoch_unit
            {
                Some(_) => self.numbers(),
                None => {
                    Err(self.mismatch().with_hint("If it counts from 1970, set epoch_unit (--epoch-unit for load)."))
                }
            },
            (_, Type::Interval) => self.spans(),
            _ => Err(self.mismatch()),
        }
    }

    /// Appends byte strings. `bytes` returns the one at an index of `values`.
    fn binaries<'s>(self, bytes: impl Fn(usize) -> &'s [u8]) -> Result<()> {
        (0..self.len).try_for_each(|cell| {
            let value = match self.place(cell).map(&bytes) {
                Some(bytes) if self.ty == Type::Uuid && bytes.len() != 16 => {
                    Err(Error::new(Code::InvalidText, "a uuid must have 16 bytes"))
                }
                bytes => Ok(bytes.map_or(ValueRef::Null, ValueRef::Bytes)),
            };
            self.builder.push(self.column, value)
        })
    }

    /// Converts the elements of all the lists as one column, and then cuts that into arrays.
    fn lists<O: OffsetSizeTrait>(self, lists: &GenericListArray<O>) -> Result<()> {
        let all = lists.values();
        let (elements, faults) = self.builder.decode_elements(self.column, all.len(), |inner| append(all, 0, inner))?;
        (0..self.len).try_for_each(|cell| {
            let Some(at) = self.place(cell) else { return self.builder.push(self.column, Ok(ValueRef::Null)) };
            let range = lists.offsets()[at].as_usize()..lists.offsets()[at + 1].as_usize();
            match faults.range(range.start as u32..range.end as u32).next() {
                Some((_, fault)) => self.builder.push_fault(self.column, &Error::new(Code::BadRow, fault)),
                None => self.builder.push(self.column, Ok(array::of(range.map(|at| elements.get(at))).as_ref())),
            }
        })
    }

    fn numbers(self) -> Result<()> {
        match self.values.data_type() {
            DataType::Int8 => self.integers::<Int8Type>(),
            DataType::Int16 => self.integers::<Int16Type>(),
            DataType::Int32 => self.integers::<Int32Type>(),
            DataType::Int64 => self.integers::<Int64Type>(),
            DataType::UInt8 => self.integers::<UInt8Type>(),
            DataType::UInt16 => self.integers::<UInt16Type>(),
            DataType::UInt32 => self.integers::<UInt32Type>(),
            DataType::UInt64 => self.integers::<UInt64Type>(),
            DataType::Float32 => self.floats::<Float32Type>(Type::Float4),
            DataType::Float64 => self.floats::<Float64Type>(Type::Float8),
            &DataType::Decimal32(_, scale) => self.decimals::<Decimal32Type>(scale),
            &DataType::Decimal64(_, scale) => self.decimals::<Decimal64Type>(scale),
            &DataType::Decimal128(_, scale) => self.decimals::<Decimal128Type>(scale),
            &DataType::Decimal256(_, scale) => self.decimals::<Decimal256Type>(scale),
            _ => Err(self.mismatch()),
        }
    }

    /// Converts Arrow durations and intervals to SQL intervals.
    fn spans(self) -> Result<()> {
        use {IntervalUnit::*, TimeUnit::*};
        let span = |months, days, time, unit| Some(Interval { months, days, micros: micros(time, unit)? });
        match *self.values.data_type() {
            DataType::Duration(Second) => self.intervals::<DurationSecondType>(|time| span(0, 0, time, Second)),
            DataType::Duration(unit @ Millisecond) => {
                self.intervals::<DurationMillisecondType>(|t| span(0, 0, t, unit))
            }
            DataType::Duration(unit @ Microsecond) => {
                self.intervals::<DurationMicrosecondType>(|t| span(0, 0, t, unit))
            }
            DataType::Duration(unit @ Nanosecond) => self.intervals::<DurationNanosecondType>(|t| span(0, 0, t, unit)),
            DataType::Interval(YearMonth) => {
                self.intervals::<IntervalYearMonthType>(|months| span(months, 0, 0, Second))
            }
            DataType::Interval(DayTime) => {
                self.intervals::<IntervalDayTimeType>(|it| span(0, it.days, it.milliseconds.into(), Millisecond))
            }
            DataType::Interval(MonthDayNano) => {
                self.intervals::<IntervalMonthDayNanoType>(|it| span(it.months, it.days, it.nanoseconds, Nanosecond))
            }
            _ => Err(self.mismatch()),
        }
    }

    fn integers<T: ArrowPrimitiveType<Native: TryInto<i64> + Ord + Display>>(self) -> Result<()> {
        match self.ty {
            Type::Int2 | Type::Int4 | Type::Int8 => self.words::<T>(|integer| integer.try_into().ok()),
            _ => self.by_digits::<T, _>(|integer| integer),
        }
    }

    /// Converts floats. `same` is the SQL type that holds a `T` exactly.
    fn floats<T: ArrowPrimitiveType<Native: Into<f64> + Display>>(self, same: Type) -> Result<()> {
        if self.ty == same || self.ty == Type::Float8 {
            let floats = self.values.as_primitive::<T>();
            self.fill(|at, _| Ok(ValueRef::Word(float_to_word(floats.value(at).into()))))
        } else {
            // The fewest digits that identify a large float, padded with zeros, are those of another integer. No column
            // of integers holds more than 19 digits, and beyond that the fewest are what was meant, as in 1e30.
            let is_integer = |float: f64| float.fract() == 0.0 && float.abs() < 1e19;
            self.by_digits::<T, _>(|float| {
                fmt::from_fn(move |f| match float.into() {
                    exact if is_integer(exact) => write!(f, "{exact:.0}"),
                    _ => float.fmt(f),
                })
            })
        }
    }

    fn decimals<T: DecimalType<Native: Display>>(self, scale: i8) -> Result<()> {
        let wants_integer = matches!(self.ty, Type::Int2 | Type::Int4 | Type::Int8);
        let zeros = "0".repeat(scale.unsigned_abs().into());
        self.by_digits::<T, _>(|digits| {
            let digits = digits.to_string();
            match digits.strip_suffix(&zeros) {
                _ if scale == 0 || wants_integer && digits == "0" => digits,
                _ if wants_integer && scale < 0 => digits + &zeros,
                Some(whole) if wants_integer => whole.to_owned(),
                _ => format!("{digits}e{}", -i32::from(scale)),
            }
        })
    }

    /// Appends values that are stored as one word. `word` must preserve order, and returns `None` on overflow. The numbers
    /// by which DuckDB and backups write an infinite date or timestamp stand for that.
    fn words<T: ArrowPrimitiveType<Native: Ord + TryInto<i64>>>(
        self,
        word: impl Fn(T::Native) -> Option<i64>,
    ) -> Result<()> {
        let values = self.values.as_primitive::<T>().values();
        let ty = self.ty;
        let checked = |value| check_range(word(value).ok_or_else(|| out_of_range(ty))?, ty);
        // Conversions preserve order, so if the minimum and the maximum fit the column, every value does.
        let extremes = [values.iter().copied().min(), values.iter().copied().max()];
        if self.nulls.is_none()
            && self.keys.is_none()
            && extremes.into_iter().flatten().all(|value| checked(value).is_ok())
        {
            self.builder.push_words(self.column, values.iter().map(|&value| word(value).unwrap_or_default()).collect());
            return Ok(());
        }
        // The least number is no infinity: NumPy writes its missing time so.
        let infinity = |value: T::Native| {
            let number = value.try_into().ok().filter(|&number| is_time(ty) && number != i64::MIN)?;
            Some(from_parquet(number, ty)).filter(|&word| is_infinite_time(word))
        };
        self.fill(|at, _| checked(values[at]).or_else(|error| infinity(values[at]).ok_or(error)).map(ValueRef::Word))
    }

    fn intervals<T: ArrowPrimitiveType>(self, interval: impl Fn(T::Native) -> Option<Interval>) -> Result<()> {
        let values = self.values.as_primitive::<T>().values();
        self.fill(|at, encoded| {
            encoded.clear();
            interval(values[at]).ok_or_else(|| out_of_range(Type::Interval))?.encode(encoded);
            Ok(ValueRef::Bytes(encoded))
        })
    }

    /// Converts numbers by printing and parsing them, which gives the rarer conversions PostgreSQL's rounding and
    /// limits.
    fn by_digits<T: ArrowPrimitiveType, D: Display>(self, digits: impl Fn(T::Native) -> D) -> Result<()> {
        let values = self.values.as_primitive::<T>().values();
        let mut text = String::new();
        (0..self.len).try_for_each(|cell| {
            let place = self.place(cell);
            text.clear();
            if let Some(at) = place {
                write!(text, "{}", digits(values[at])).expect("a string takes whatever is written to it");
            }
            self.builder.push_text(self.column, Ok(place.map(|_| &*text)))
        })
    }

    /// Appends strings. `string` returns the text at an index of `values`, or the fault in that text. An outer error
    /// from `string` means that the quota is spent.
    fn strings<'s>(self, string: impl Fn(usize, &mut Quota) -> Result<Result<&'s str>>) -> Result<()> {
        // Parsing text costs no more than copying it, so only other types gain from parsing each value once.
        if self.keys.is_some() && self.ty != Type::Text {
            return self.dictionary_strings(string);
        }
        (0..self.len).try_for_each(|cell| {
            let Some(at) = self.place(cell) else { return self.builder.push(self.column, Ok(ValueRef::Null)) };
            match string(at, &mut self.builder.quota)? {
                Ok(text) if self.ty == Type::Text => self.builder.push_string(self.column, text),
                text => self.builder.push_text(self.column, text.map(Some)),
            }
        })
    }

    /// Parses each of a dictionary's values when a row first refers to it.
    fn dictionary_strings<'s>(self, string: impl Fn(usize, &mut Quota) -> Result<Result<&'s str>>) -> Result<()> {
        let mut parsed = HashMap::default();
        for cell in 0..self.len {
            let Some(at) = self.place(cell) else {
                self.builder.push(self.column, Ok(ValueRef::Null))?;
                continue;
            };
            let (value, _) = match parsed.entry(at) {
                Entry::Occupied(entry) => {
                    // Workers and subscribers will expand a number again for every row that has it.
                    let &(_, growth_bytes) = entry.get();
                    self.builder.quota.spend_on_value(growth_bytes)?;
                    entry.into_mut()
                }
                Entry::Vacant(entry) => entry.insert(match string(at, &mut self.builder.quota)? {
                    Ok(text) => match self.builder.parse(self.column, text)? {
                        Ok(value) => (Ok(value), Cost::of_text(text.as_bytes(), self.ty).growth_bytes),
                        Err(fault) => (Err(fault), 0),
                    },
                    Err(fault) => (Err(fault), 0),
                }),
            };
            match value {
                Ok(value) => self.builder.push(self.column, Ok(value.as_ref()))?,
                Err(fault) => self.builder.push_fault(self.column, fault)?,
            }
        }
        Ok(())
    }

    /// Appends each cell's `value`, which is given the cell's index in `values` and a scratch buffer.
    fn fill(self, value: impl Fn(usize, &mut Vec<u8>) -> Result<ValueRef<'_>>) -> Result<()> {
        let mut scratch = Vec::new();
        (0..self.len).try_for_each(|cell| {
            let value = self.place(cell).map(|at| value(at, &mut scratch));
            self.builder.push(self.column, value.unwrap_or(Ok(ValueRef::Null)))
        })
    }

    /// Returns the index in `values` of a cell, or `None` if the cell is null.
    #[inline]
    fn place(&self, cell: usize) -> Option<usize> {
        let is_null = self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(cell));
        (!is_null).then(|| self.keys.as_ref().map_or(cell, |keys| keys[cell]))
    }

    fn mismatch(&self) -> Error {
        mismatch(self.builder.name(self.column), self.values.data_type(), self.ty)
    }
}

fn micros(time: i64, unit: TimeUnit) -> Option<i64> {
    match unit {
        TimeUnit::Second => time.checked_mul(1_000_000),
        TimeUnit::Millisecond => time.checked_mul(1000),
        TimeUnit::Microsecond => Some(time),
        TimeUnit::Nanosecond => Some(time.div_euclid(1000)),
    }
}

fn out_of_range(ty: Type) -> Error {
    Error::new(Code::OutOfRange, format!("{ty} out of range"))
}
