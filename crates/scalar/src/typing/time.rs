//! Functions of time that are rewritten when the query is bound: those that name a unit or a zone, or that mix in a
//! date.

use deltaflow_model::{Code, Error, Result, Type, Value};

use super::constants::check_constants;
use crate::calendar::Unit;
use crate::numeric::numeric_type;
use crate::zones::is_utc;
use crate::{Expr, Function, TimeFunction, errors, infinity};

pub(super) fn date_trunc(arguments: Vec<Expr>) -> Result<Expr> {
    let (name, source) = setting(arguments)?;
    let ty = source.ty();
    let Some(name) = name else { return Ok(Expr::null(ty)) };
    let unit = unit(&name, ty, |unit| unit.length().is_some() && (ty, unit) != (Type::Interval, Unit::Week))?;
    Ok(Expr::Call(Function::Time(TimeFunction::DateTrunc(unit)), vec![source], ty))
}

pub(super) fn extract(arguments: Vec<Expr>) -> Result<Expr> {
    let (name, source) = setting(arguments)?;
    let Some(name) = name else { return Ok(Expr::null(Type::Numeric(None))) };
    let unit = unit(&name, source.ty(), |unit| match source.ty() {
        Type::Date => unit >= Unit::Day,
        Type::Time => unit <= Unit::Hour || unit == Unit::Epoch,
        Type::Interval => unit == Unit::Epoch || (unit != Unit::Week && unit.length().is_some()),
        _ => true,
    })?;
    let ty = match (unit, source.ty()) {
        (Unit::Epoch, Type::Date) | (Unit::Hour, Type::Interval) => Type::Int8,
        (Unit::Epoch, _) => numeric_type(16, 6),
        (Unit::Second, _) => numeric_type(2, 6),
        (Unit::Millisecond, _) => numeric_type(5, 3),
        _ => Type::Int4,
    };
    let function = Function::Time(TimeFunction::Extract(unit));
    Ok(Expr::Call(function, infinity::with_checks(function, vec![source]), ty).into_numeric())
}

pub(super) fn date_part(mut arguments: Vec<Expr>) -> Result<Expr> {
    if arguments[1].ty() == Type::Date {
        arguments[1] = arguments[1].clone().convert(Type::Timestamp);
    }
    Ok(extract(arguments)?.convert(Type::Float8))
}

/// Adds an interval to a date, or subtracts it. The date is taken as its midnight.
pub(super) fn from_midnight(operator: &str, mut arguments: Vec<Expr>) -> Result<Expr> {
    let midnight = arguments.remove(0).convert(Type::Timestamp);
    Expr::call(operator, vec![midnight, arguments.remove(0)])
}

/// `nullif` of a date and a timestamp, which stays a date.
pub(super) fn null_if_midnight(mut arguments: Vec<Expr>) -> Result<Expr> {
    arguments[0] = arguments[0].clone().convert(Type::Timestamp);
    Ok(Expr::call("nullif", arguments)?.convert(Type::Date))
}

/// Builds an interval from years, months, weeks, days, hours, minutes and seconds, or from the first few of those.
pub(super) fn make_interval(counts: Vec<Expr>) -> Result<Expr> {
    let units = ["1 year", "1 month", "1 week", "1 day", "1 hour", "1 minute", "1 second"];
    counts.into_iter().zip(units).try_fold(Expr::parse("0", Type::Interval)?, |sum, (count, unit)| {
        Expr::call("+", vec![sum, Expr::call("*", vec![Expr::parse(unit, Type::Interval)?, count])?]).map(Expr::fold)
    })
}

pub(super) fn at_time_zone(arguments: Vec<Expr>) -> Result<Expr> {
    let [zone, source] = arguments.try_into().expect("there are two parameters");
    let ty = if source.ty() == Type::Timestamp { Type::TimestampTz } else { Type::Timestamp };
    match zone.fold() {
        zone if zone.as_text().is_some_and(is_utc) => Ok(source.convert(ty)),
        zone => zoned(TimeFunction::InZone, source, zone, ty),
    }
}

/// Builds `AT TIME ZONE` for a zone that is given as its distance east of Greenwich.
pub(super) fn at_offset(arguments: Vec<Expr>) -> Result<Expr> {
    let [offset, source] = arguments.try_into().expect("there are two parameters");
    let (operator, ty) = if source.ty() == Type::Timestamp { ("-", Type::TimestampTz) } else { ("+", Type::Timestamp) };
    Ok(Expr::call(operator, vec![source, offset])?.convert(ty))
}

/// Builds `make_timestamptz` with a zone. Unlike `AT TIME ZONE`, it takes `+02` to lie east of Greenwich.
pub(super) fn make_in_zone(mut arguments: Vec<Expr>) -> Result<Expr> {
    let zone = arguments.remove(6);
    let text = |text| Expr::parse(text, Type::Text);
    let is_offset = Expr::call("~", vec![zone.clone(), text("^[-+]")?])?;
    let reversed = Expr::call("translate", vec![zone.clone(), text("+-")?, text("-+")?])?;
    at_time_zone(vec![
        Expr::Case(vec![(is_offset, reversed)], Box::new(zone)),
        Expr::call("make_timestamp", arguments)?,
    ])
}

pub(super) fn date_trunc_in_zone(mut arguments: Vec<Expr>) -> Result<Expr> {
    let zone = arguments.remove(2).fold();
    match date_trunc(arguments)? {
        Expr::Call(Function::Time(TimeFunction::DateTrunc(unit)), mut source, ty) => {
            zoned(TimeFunction::TruncInZone(unit), source.remove(0), zone, ty)
        }
        null => Ok(null),
    }
}

/// Builds `age` of one timestamp: the time from it to the start of today.
pub(super) fn age(mut only: Vec<Expr>) -> Result<Expr> {
    let today = Expr::Now.convert(Type::Date).convert(only[0].ty());
    Expr::call("age", vec![today, only.remove(0)])
}

fn zoned(function: TimeFunction, source: Expr, zone: Expr, ty: Type) -> Result<Expr> {
    let arguments = vec![source, zone];
    check_constants(Function::Time(function), &arguments)?;
    Ok(Expr::Call(Function::Time(function), arguments, ty))
}

/// Returns the text of the first of two arguments, which must be a constant, and the second argument.
fn setting(mut arguments: Vec<Expr>) -> Result<(Option<String>, Expr)> {
    let setting = arguments.remove(0).fold();
    let source = arguments.remove(0);
    match setting {
        Expr::Literal(Value::Null, _) => Ok((None, source)),
        _ if let Some(text) = setting.as_text() => Ok((Some(text.to_owned()), source)),
        _ => Err(Error::new(Code::NotSupported, "a unit must be a constant").with_hint("Use CASE to choose.")),
    }
}

fn unit(name: &str, ty: Type, supported: impl Fn(Unit) -> bool) -> Result<Unit> {
    let quoted = errors::quoted(name);
    match Unit::parse(name) {
        Some(unit) if supported(unit) => Ok(unit),
        Some(_) => Err(Error::new(Code::NotSupported, format!("unit {quoted} not supported for type {ty}"))),
        None if ["julian", "timezone", "timezone_hour", "timezone_minute"].contains(&&*name.to_lowercase()) => {
            Err(Error::new(Code::NotSupported, format!("unit {quoted} is not supported")))
        }
        None => Err(errors::invalid_argument(format!("unit {quoted} not recognized for type {ty}"))),
    }
}
