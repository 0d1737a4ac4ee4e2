//! Builds the literals, casts and calls of a statement in its session's time zone and date order.
//!
//! Invariant: what is built names its zone, as `AT TIME ZONE` does, so it means the same wherever it is evaluated. In UTC
//! with the month first, it is exactly what [`Expr::parse`], [`Expr::cast`] and [`Signature::call`] build. See
//! `journal/a-definition-keeps-its-locale.md`.

use deltaflow_model::Type::{self, Date, Interval, Text, Time, Timestamp, TimestampTz};
use deltaflow_model::{Element, Result, ValueRef};

use super::cast::Category;
use crate::text::LocalTime;
use crate::zones::is_one_of;
use crate::{Coercion, Expr, Function, SessionZone, Signature, TimeFunction, Unit};

/// The operators that compare a `timestamptz` with a `timestamp` or a `date`, whatever parameters they are resolved to.
const COMPARISONS: [&str; 10] = ["=", "<>", "!=", "<", "<=", ">", ">=", "is not distinct from", "nullif", "in"];

impl LocalTime {
    /// Like [`Expr::parse`].
    pub fn literal(&self, text: &str, ty: Type) -> Result<Expr> {
        Ok(Expr::Literal(self.parse(text, ty, &mut Vec::new()).map(ValueRef::to_value)?, ty))
    }

    /// Like [`Expr::cast`].
    pub fn cast(&self, value: Expr, to: Type, coercion: Coercion) -> Result<Expr> {
        if self.zone.is_none() && self.date_order.is_none() {
            return value.cast(to, coercion);
        }
        let from = value.ty();
        Expr::null(from).cast(to, coercion)?;
        let is_text = |ty| Category::of(ty) == Category::String;
        let [source, target] = [from, to].map(|ty| ty.element().unwrap_or(ty));
        let converted = match (source, target, &self.zone) {
            (_, Date | Timestamp | TimestampTz, _) if is_text(source) => self.read(value, to),
            (TimestampTz, _, Some(_)) if is_text(target) => self.printed(value, false),
            // An array is converted by way of its text, from which a type without a zone takes the local time.
            (TimestampTz, Date | Time | Timestamp, Some(_)) | (Date | Timestamp, TimestampTz, Some(_))
                if from != source =>
            {
                self.read(self.printed(value, false), to)
            }
            (TimestampTz, Date | Time | Timestamp, Some(zone)) => in_zone(value, zone.literal()),
            (Date | Timestamp, TimestampTz, Some(zone)) => in_zone(value.convert(Timestamp), zone.literal()),
            _ => value,
        };
        converted.cast(to, coercion)
    }

    /// Like [`Signature::call`], for the `signature` that `name` was resolved to.
    pub fn call(&self, name: &str, signature: &Signature, arguments: Vec<Expr>) -> Result<Expr> {
        let parameters = &signature.parameters[..];
        if let ("extract" | "date_part", [_, TimestampTz]) = (name, parameters)
            && let Some(part) = self.part_of_offset(&arguments)?
        {
            return Ok(if name == "extract" { part.into_numeric() } else { part.convert(Type::Float8) });
        }
        let Some(zone) = &self.zone else { return signature.call(arguments) };
        if COMPARISONS.contains(&name) && parameters.iter().all(|ty| ty.element().is_none()) {
            return self.compare(name, signature, arguments);
        }
        let adapt = |(argument, &ty): (Expr, &Type)| match ty.element().unwrap_or(ty) {
            TimestampTz => self.cast(argument, ty, Coercion::Implicit),
            _ => Ok(argument),
        };
        let mut arguments = arguments.into_iter().zip(parameters).map(adapt).collect::<Result<Vec<_>>>()?;
        let local = |value: Expr| if value.ty() == TimestampTz { in_zone(value, zone.literal()) } else { value };
        let unit = |name: &Expr| name.clone().fold().as_text().and_then(Unit::parse);
        match (name, parameters) {
            ("+" | "-", [TimestampTz, Interval]) => shift(name, arguments.remove(0), arguments.remove(0), zone),
            ("+", [Interval, TimestampTz]) => shift(name, arguments.remove(1), arguments.remove(0), zone),
            ("date_trunc", [_, TimestampTz]) => match unit(&arguments[0]) {
                Some(unit) if unit >= Unit::Day && unit.length().is_some() => {
                    let start = Expr::call(name, arguments.into_iter().map(local).collect())?;
                    Ok(in_zone(start, zone.literal()))
                }
                Some(unit @ (Unit::Minute | Unit::Hour)) if !is_clock_aligned(&arguments[1], unit, zone) => {
                    arguments.push(zone.literal());
                    Expr::call(name, arguments)
                }
                _ => signature.call(arguments),
            },
            ("extract" | "date_part", [_, TimestampTz])
                if unit(&arguments[0]).is_none_or(|unit| unit == Unit::Epoch) =>
            {
                signature.call(arguments)
            }
            ("age", &[ty]) => {
                let today = self.cast(local(Expr::Now).convert(Date), ty, Coercion::Implicit)?;
                Expr::call(name, vec![local(today), local(arguments.remove(0))])
            }
            ("extract" | "date_part" | "age" | "date", [.., TimestampTz]) => {
                Expr::call(name, arguments.into_iter().map(local).collect())
            }
            ("make_timestamptz", [.., Type::Float8]) => {
                Ok(in_zone(Expr::call("make_timestamp", arguments)?, zone.literal()))
            }
            ("to_char", [TimestampTz, _]) | ("to_timestamp", [_, _]) => {
                Ok(self.with_zone_argument(signature.call(arguments)?))
            }
            _ if let Some(is_for_json) = prints_arguments(name, parameters) => {
                Expr::call(name, arguments.into_iter().map(|value| self.printed(value, is_for_json)).collect())
            }
            _ => signature.call(arguments),
        }
    }

    /// The timestamps from `first` to `last`, as an array. Each is the one before it plus `step`.
    pub fn time_series(&self, first: Expr, last: Expr, step: Expr) -> Result<Expr> {
        let ty = crate::array::type_of(first.ty())?;
        let is_zoned = first.ty() == TimestampTz;
        let series = Expr::Call(Function::Time(TimeFunction::TimeSeries), vec![first, last, step], ty);
        Ok(if is_zoned { self.with_zone_argument(series) } else { series }.fold())
    }

    /// Like [`Expr::record`]. A record holds its own text, so that stays in this zone whoever reads it.
    pub fn record(&self, fields: Vec<Expr>) -> Result<Expr> {
        if !fields.iter().any(|field| self.affects_printing(field.ty())) {
            return Expr::record(fields);
        }
        // The sort key must be that of the instants. The text follows it, from the first space on.
        let printed = Expr::record(fields.iter().map(|field| self.printed(field.clone(), false)).collect())?;
        let text = Expr::call("substring", vec![printed.relabel(Text), Expr::parse(" .*", Text)?])?;
        let key = Expr::record(fields)?.canonical().relabel(Text);
        Ok(Expr::call("||", vec![key, text])?.fold().relabel(Type::Record))
    }

    /// A value that becomes the same JSON in UTC as `value` does in this zone.
    pub fn for_json(&self, value: Expr) -> Expr {
        self.printed(value, true)
    }

    /// The text of a `timestamptz`, or the texts of an array of them. Any other value is left as it is.
    fn printed(&self, value: Expr, is_for_json: bool) -> Expr {
        if !self.affects_printing(value.ty()) {
            return value;
        }
        let ty = if value.ty() == TimestampTz { Text } else { Type::Array(Element::Text) };
        let function = if is_for_json { TimeFunction::JsonInZone } else { TimeFunction::PrintInZone };
        self.with_zone_argument(Expr::Call(Function::Time(function), vec![value], ty)).fold_top()
    }

    /// Reads the text of `value` as a value of type `ty`.
    fn read(&self, value: Expr, ty: Type) -> Expr {
        let function = Function::Time(TimeFunction::ParseInZone(self.date_order));
        self.with_zone_argument(Expr::Call(function, vec![value.convert(Text)], ty)).fold_top()
    }

    /// Adds the zone to a `call` of a function that takes one as its optional last argument.
    fn with_zone_argument(&self, mut call: Expr) -> Expr {
        if let Expr::Call(_, arguments, _) = &mut call {
            arguments.extend(self.zone.as_ref().map(SessionZone::literal));
        }
        call
    }

    /// Builds a comparison. Beside a `timestamptz`, a `date` or a `timestamp` is a local time.
    fn compare(&self, name: &str, signature: &Signature, sides: Vec<Expr>) -> Result<Expr> {
        let is_local = |side: &Expr| matches!(side.ty(), Date | Timestamp);
        if !sides.iter().any(|side| side.ty() == TimestampTz) || !sides.iter().any(is_local) {
            return signature.call(sides);
        }
        // `nullif` keeps the type of its first argument.
        let kept = (name == "nullif" && is_local(&sides[0])).then(|| sides[0].clone());
        let instant = |side| if is_local(&side) { self.cast(side, TimestampTz, Coercion::Implicit) } else { Ok(side) };
        let instants = sides.into_iter().map(instant).collect::<Result<_>>()?;
        match kept {
            Some(kept) => Ok(Expr::Case(vec![(Expr::call("=", instants)?, Expr::null(kept.ty()))], Box::new(kept))),
            None => Expr::call(name, instants),
        }
    }

    /// Builds `extract` if its field is `timezone`, `timezone_hour` or `timezone_minute`.
    fn part_of_offset(&self, arguments: &[Expr]) -> Result<Option<Expr>> {
        let field = match arguments[0].clone().fold().as_text().map(str::to_ascii_lowercase).as_deref() {
            Some("timezone") => "epoch",
            Some("timezone_hour") => "hour",
            Some("timezone_minute") => "minute",
            _ => return Ok(None),
        };
        let instant = arguments[1].clone();
        let local = self.cast(instant.clone(), Timestamp, Coercion::Explicit)?;
        let offset = Expr::call("-", vec![local, instant.convert(Timestamp)])?;
        Ok(Some(Expr::call("extract", vec![Expr::parse(field, Text)?, offset])?.convert(Type::Int4)))
    }
}

/// `value AT TIME ZONE zone`, for a zone that is known to exist.
fn in_zone(value: Expr, zone: Expr) -> Expr {
    let ty = if value.ty() == Timestamp { TimestampTz } else { Timestamp };
    Expr::Call(Function::Time(TimeFunction::InZone), vec![value, zone], ty).fold_top()
}

/// Whether `value` is the present time, at which the zone's minutes or hours begin when those of UTC do.
fn is_clock_aligned(value: &Expr, unit: Unit, zone: &SessionZone) -> bool {
    *value == Expr::Now && (unit == Unit::Minute || zone.rules.has_whole_hours())
}

/// If the function prints its arguments, returns whether it does so as JSON.
fn prints_arguments(name: &str, parameters: &[Type]) -> Option<bool> {
    match name {
        "concat" | "concat_ws" | "format" | "quote_literal" | "quote_nullable" | "array_to_string" => Some(false),
        "||" if parameters.iter().all(|ty| ty.element().is_none()) && parameters.contains(&TimestampTz) => Some(false),
        "to_json" | "to_jsonb" | "array_to_json" => Some(true),
        "json_build_array" | "jsonb_build_array" | "json_build_object" | "jsonb_build_object" => Some(true),
        _ => None,
    }
}

/// Adds `span` to an `instant`, or subtracts it, as `operator` says.
///
/// As in PostgreSQL, the months and then the days are added to the local time, and the rest to the instant. A count of
/// zero must not go through the local time, which would move the first 02:30 of a night to the second. So a row whose
/// count is zero takes that step in UTC.
fn shift(operator: &str, mut instant: Expr, span: Expr, zone: &SessionZone) -> Result<Expr> {
    let span = span.convert(Interval).fold();
    let has_months = span.may_have(|part| part.months != 0);
    let has_days = has_months || span.may_have(|part| part.days != 0);
    if !has_days || !has_months && zone.rules.is_fixed() {
        return Expr::call(operator, vec![instant, span]);
    }
    let [months, days, _] = span.clone().split_interval();
    for (count, unit) in [(months, "1 month"), (days, "1 day")].into_iter().skip(usize::from(!has_months)) {
        let is_zero = Expr::call("=", vec![count.clone(), Expr::bigint(0)])?.fold();
        if is_zero != Expr::boolean(true) {
            let zone = Expr::Case(vec![(is_zero, Expr::parse("UTC", Text)?)], Box::new(zone.literal())).fold();
            let step = Expr::call("*", vec![Expr::parse(unit, Interval)?, count])?.fold();
            let local = Expr::call(operator, vec![in_zone(instant, zone.clone()), step])?;
            instant = in_zone(local, zone);
        }
    }
    let whole_days = Expr::call("date_trunc", vec![Expr::parse("day", Text)?, span.clone()])?;
    match Expr::call("-", vec![span, whole_days])?.fold() {
        rest if rest.as_interval().is_some_and(|rest| rest.micros == 0) => Ok(instant),
        rest => Expr::call(operator, vec![instant, rest]),
    }
}

impl Expr {
    /// Whether this interval may have months. `n * interval '1 day'` has none.
    pub fn may_have_months(&self) -> bool {
        self.may_have(|part| part.months != 0)
    }

    /// Whether some row may give this interval the months, or the days, that `test` looks for. A fraction of a month is
    /// counted in days, so the answer for days holds only if there are no months.
    fn may_have(&self, test: fn(crate::Interval) -> bool) -> bool {
        match self {
            Self::Literal(..) => self.as_interval().is_some_and(test),
            Self::Call(Function::Multiply | Function::Divide | Function::Negate, operands, _) => {
                operands[0].may_have(test)
            }
            Self::Call(Function::Cast, operands, _) if operands[0].ty() == Time => false,
            // This is what remains of an interval without its months and days.
            Self::Call(Function::Subtract, operands, _)
                if let Self::Call(Function::Time(TimeFunction::DateTrunc(Unit::Day)), whole, _) = &operands[1]
                    && whole[0] == operands[0] =>
            {
                false
            }
            Self::Call(Function::Add | Function::Subtract, operands, _) if operands[0].ty() == Interval => {
                operands.iter().any(|operand| operand.may_have(test))
            }
            _ => true,
        }
    }

    /// If this is `x AT TIME ZONE zone`, returns the three values of `x`, in order, at which it may pass `value`. They are
    /// equal unless the clocks are changed nearby. It is `None` if the zone may not exist, or is an abbreviation whose
    /// meaning has changed.
    pub fn zone_crossings(&self, value: &Self) -> Option<[Self; 3]> {
        let Self::Call(Function::Time(TimeFunction::InZone), operands, ty) = self else { return None };
        let crossing = |which| {
            let function = if *ty == Timestamp { TimeFunction::LocalCrossing } else { TimeFunction::InstantCrossing };
            Self::Call(Function::Time(function(which)), vec![value.clone(), operands[1].clone()], TimestampTz).fold()
        };
        // The planner looks for first crossings to find the rows that have several, which none has in a fixed zone.
        let which = if is_one_of(&operands[1], &|zone| zone.is_fixed()) { [2; 3] } else { [0, 1, 2] };
        is_one_of(&operands[1], &|zone| zone.has_own_rules()).then(|| which.map(crossing))
    }
}
