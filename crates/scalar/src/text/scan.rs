//! Reads a time by a template, for `to_timestamp` and `to_date`. It knows the common patterns, and refuses the rest.

use chrono::NaiveDate;
use deltaflow_model::{Code, Error, Result, Type};

use super::template::MONTHS;
use crate::calendar::{self, HOUR, MINUTE, SECOND};
use crate::errors;

/// Each with the field that it sets, and the most digits that it takes. Each comes before those that it begins with.
const PATTERNS: [(&str, usize, usize); 14] = [
    ("YYYY", YEAR, 4),
    ("MONTH", MONTH, 0),
    ("MON", MONTH, 0),
    ("MM", MONTH, 2),
    ("DD", DAY, 2),
    ("HH24", HOURS, 2),
    ("HH12", DIAL, 2),
    ("HH", DIAL, 2),
    ("MI", MINUTES, 2),
    ("SS", SECONDS, 2),
    ("MS", MICROS, 3),
    ("US", MICROS, 6),
    ("AM", AFTERNOON, 0),
    ("PM", AFTERNOON, 0),
];
const YEAR: usize = 0;
const MONTH: usize = 1;
const DAY: usize = 2;
const HOURS: usize = 3;
const DIAL: usize = 4;
const MINUTES: usize = 5;
const SECONDS: usize = 6;
const MICROS: usize = 7;
const AFTERNOON: usize = 8;

pub(crate) fn scan_timestamp(text: &str, template: &str) -> Result<i64> {
    let unsupported =
        || Error::new(Code::NotSupported, format!("the template {} is not supported", errors::quoted(template)));
    let invalid = || errors::invalid_text(Type::TimestampTz, text);
    let (upper, template) = (text.to_ascii_uppercase(), template.to_ascii_uppercase());
    let (mut rest, mut patterns, mut fields) = (upper.trim_start(), &*template, [None; 9]);
    while let Some(first) = patterns.chars().next() {
        if let Some(&(pattern, field, digits)) = PATTERNS.iter().find(|(pattern, ..)| patterns.starts_with(pattern)) {
            patterns = &patterns[pattern.len()..];
            if fields[field].replace(take(&mut rest, pattern, digits).ok_or_else(invalid)?).is_some() {
                return Err(unsupported());
            }
        } else if let Some((quoted, after)) = patterns.strip_prefix('"').and_then(|rest| rest.split_once('"')) {
            (rest, patterns) = (rest.strip_prefix(quoted).ok_or_else(invalid)?, after);
        } else if !first.is_alphanumeric() {
            rest = rest.strip_prefix(|c: char| !c.is_alphanumeric()).unwrap_or(rest).trim_start();
            patterns = &patterns[first.len_utf8()..];
        } else {
            return Err(unsupported());
        }
    }
    if !rest.trim().is_empty() {
        return Err(invalid());
    }
    let [Some(year), month, day, hours, dial, minutes, seconds, micros, afternoon] = fields else {
        return Err(unsupported());
    };
    let hours = match (hours, dial, afternoon) {
        (hours, None, None) => hours.unwrap_or(0),
        (None, Some(dial @ 1..=12), afternoon) => dial % 12 + 12 * afternoon.unwrap_or(0),
        _ => return Err(invalid()),
    };
    let [minutes, seconds, micros] = [minutes, seconds, micros].map(|field| field.unwrap_or(0));
    let date = NaiveDate::from_ymd_opt(year as i32, month.unwrap_or(1) as u32, day.unwrap_or(1) as u32);
    let date = date.filter(|_| year > 0 && hours < 24 && minutes < 60 && seconds < 60).ok_or_else(|| {
        Error::new(Code::DatetimeOverflow, format!("date/time field value out of range: {}", errors::quoted(text)))
    })?;
    Ok(calendar::midnight(date) + hours * HOUR + minutes * MINUTE + seconds * SECOND + micros)
}

/// The value of the field that `rest` begins with.
fn take(rest: &mut &str, pattern: &str, digits: usize) -> Option<i64> {
    let month = |(name, number): (&&str, i64)| {
        let name = name[..if pattern == "MON" { 3 } else { name.len() }].to_ascii_uppercase();
        rest.starts_with(&name).then_some((number, name.len()))
    };
    let (value, length) = match pattern {
        "MON" | "MONTH" => MONTHS.iter().zip(1..).find_map(month)?,
        "AM" | "PM" => (["AM", "PM"].iter().position(|half| rest.starts_with(half))? as i64, 2),
        _ => {
            let length = rest.bytes().take(digits).take_while(u8::is_ascii_digit).count();
            let scale = if matches!(pattern, "MS" | "US") { 10_i64.pow(6 - length as u32) } else { 1 };
            (rest[..length].parse::<i64>().ok()? * scale, length)
        }
    };
    *rest = &rest[length..];
    Some(value)
}
