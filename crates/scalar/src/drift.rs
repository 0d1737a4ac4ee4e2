//! Keeps dates and timestamps within the years that the calendar can count, however often they are moved.
//!
//! An ordinary addition (`calendar::is_ordinary`) does not check its result, which may therefore lie outside the
//! accepted dates. How far outside a value can lie is called its *drift*. The calendar ends 62,000 years after
//! those dates, so an addition that might exceed [`MAX_DRIFT_DAYS`] is given a check. So is one in a recursion, and a
//! write checks what it stores. See `journal/bugs/bug-found-510-timestamps-beyond-the-year-262142.md`.

use deltaflow_model::{Chunk, Code, Error, Field, Result, Table, Type, Value, ValueRef, is_infinite_time};

use crate::calendar::{self, DATES, DAY, MAX_ORDINARY_DAYS};
use crate::{Expr, Function, Interval, TimeFunction, array};

/// About 20,000 years. A column's default may drift as far before a query reads it. Twice this, and one more step, is
/// less than the 43,000 years at which the difference of two timestamps could overflow.
pub const MAX_DRIFT_DAYS: i64 = 7_300_000;
/// The furthest that a time zone is from UTC, and that a cast to a date then rounds down, in days.
const MAX_ZONE_DAYS: i64 = 8;
/// An interval of no length that is not ordinary. Adding it changes nothing, but fails outside the accepted dates.
const RANGE_CHECK: Interval = Interval { months: 0, days: 50_000, micros: -50_000 * DAY };

impl Expr {
    /// Adds a check of the range to each part that might drift by more than [`MAX_DRIFT_DAYS`], if the columns have
    /// drifted by up to `column_days`. Returns the greatest drift that the result can then have, in days.
    pub fn limit_drift(&mut self, column_days: i64) -> i64 {
        self.limit_drift_unless(false, column_days)
    }

    /// Whether some part of the expression can move a date or a timestamp without checking the result.
    pub fn can_drift(&self) -> bool {
        self.any(&|part| part.unchecked_days().is_some_and(|days| days > 0))
    }

    /// Like [`Self::limit_drift`], but leaves the outermost step alone if its result `is_checked` already.
    fn limit_drift_unless(&mut self, is_checked: bool, column_days: i64) -> i64 {
        let step = self.unchecked_days();
        let checks_children = step.is_none() || is_checked && matches!(self, Self::Call(Function::Cast, ..));
        let before = match self {
            Self::Column(..) => column_days,
            Self::Literal(value, ty) => drift_days(value.as_ref(), *ty),
            _ => self
                .children_mut()
                .map(|child| child.limit_drift_unless(checks_children, column_days))
                .fold(0, i64::max),
        };
        match step {
            None => 0,
            Some(days) if days == 0 || is_checked || before + days <= MAX_DRIFT_DAYS => before + days,
            Some(_) => {
                *self = std::mem::replace(self, Self::Now).range_checked();
                0
            }
        }
    }

    /// How many days the outermost step can move a date or a timestamp, or `None` if it checks its result.
    fn unchecked_days(&self) -> Option<i64> {
        let Self::Call(function, arguments, Type::Date | Type::Timestamp | Type::TimestampTz) = self else {
            return Some(0);
        };
        // The extra day covers a part of one, which a cast to a date may round to a whole.
        let days_of = |Interval { months, days, micros }| {
            31 * i64::from(months).abs() + i64::from(days).abs() + (micros / DAY).abs() + 1
        };
        let days_in = |distance: &Self| match (distance.as_interval(), distance.as_word()) {
            (Some(interval), _) => calendar::is_ordinary(interval).then(|| days_of(interval)),
            (_, Some(days)) => calendar::are_ordinary_days(days).then(|| days.abs()),
            // Each of an interval's three parts may be of the greatest ordinary length.
            _ => Some(3 * MAX_ORDINARY_DAYS + 1),
        };
        match function {
            Function::Add | Function::Subtract => days_in(&arguments[1]),
            Function::Time(TimeFunction::DateBin) => days_in(&arguments[0]),
            Function::Time(TimeFunction::DateTrunc(unit)) => Some(unit.length().map_or(0, days_of)),
            Function::Time(TimeFunction::TruncInZone(unit)) => Some(unit.length().map_or(0, days_of) + MAX_ZONE_DAYS),
            Function::Time(TimeFunction::InZone) => Some(MAX_ZONE_DAYS),
            _ => Some(0),
        }
    }

    /// The same date or timestamp, or an error if it is not an accepted one.
    fn range_checked(self) -> Self {
        let ty = self.ty();
        if ty == Type::Date {
            let midnight = Self::Call(Function::Cast, vec![self], Type::Timestamp);
            return Self::Call(Function::Cast, vec![midnight.range_checked()], ty);
        }
        let mut interval = Vec::new();
        RANGE_CHECK.encode(&mut interval);
        Self::Call(Function::Add, vec![self, Self::Literal(Value::Bytes(interval), Type::Interval)], ty)
    }
}

/// Fails if the `new` rows of `table` have a date or a timestamp that would be refused as input, so that none can drift
/// further with each write. If they replace `old` rows one for one, a value that is unchanged may stay.
pub fn check_stored(table: &Table, new: &Chunk, old: Option<&Chunk>) -> Result<()> {
    for (column, Field { name, ty, .. }) in table.fields.iter().enumerate().filter(|(_, field)| has_dates(field.ty)) {
        for (row, value) in new.column(column).iter().enumerate() {
            if drift_days(value, *ty) > 0 && old.is_none_or(|old| old.column(column).get(row) != value) {
                return Err(Error::new(Code::DatetimeOverflow, format!("value out of range for column \"{name}\""))
                    .with_detail("Dates and timestamps go from 4714 BC to the year 199,999."));
            }
        }
    }
    Ok(())
}

/// Whether the values of `ty` are dates or timestamps, or arrays of them.
pub fn has_dates(ty: Type) -> bool {
    matches!(ty.element().unwrap_or(ty), Type::Date | Type::Timestamp | Type::TimestampTz)
}

/// How many days a value lies outside the accepted dates, which include the infinities. For an array, it is the most of any element.
pub fn drift_days(value: ValueRef<'_>, ty: Type) -> i64 {
    match (value, ty.element()) {
        _ if !has_dates(ty) => 0,
        (ValueRef::Bytes(bytes), Some(element)) => {
            array::elements(bytes, ty).map(|value| drift_days(value, element)).fold(0, i64::max)
        }
        (ValueRef::Word(word), _) if !is_infinite_time(word) => {
            let days = if ty == Type::Date { word } else { word.div_euclid(DAY) };
            (days - days.clamp(DATES.start, DATES.end - 1)).abs()
        }
        _ => 0,
    }
}
