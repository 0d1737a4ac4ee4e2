//! Reads a time by a template, for `to_timestamp` and `to_date`. It knows the common patterns, and refuses the rest.

use chrono::NaiveDate;
use deltaflow_model::{Code, Error, Result, Type};
use itertools::Itertools;

use super::template::{MONTHS, Pattern, TemplateField, Token, tokens};
use crate::calendar::{self, HOUR, MINUTE, SECOND};
use crate::errors;

/// The parts of a time that a template may give, each at most once.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    Year,
    Month,
    Day,
    Hour24,
    Hour12,
    Minute,
    Second,
    Microsecond,
    /// 0 before noon, and 1 after.
    Meridiem,
}

/// The part that a pattern gives, unless we cannot read that pattern.
fn part_of(pattern: Pattern<'_>) -> Option<Part> {
    if !pattern.prefix.is_empty() || !pattern.suffix.is_empty() {
        return None;
    }
    Some(match pattern.field {
        TemplateField::Year(4) => Part::Year,
        TemplateField::Month | TemplateField::MonthName { .. } => Part::Month,
        TemplateField::DayOfMonth => Part::Day,
        TemplateField::Hour24 => Part::Hour24,
        TemplateField::Hour12 => Part::Hour12,
        TemplateField::Minute => Part::Minute,
        TemplateField::Second => Part::Second,
        TemplateField::Fraction(3 | 6) => Part::Microsecond,
        TemplateField::Meridiem { .. } => Part::Meridiem,
        _ => return None,
    })
}

/// Fails if no text could be read by `template`.
pub(crate) fn check_scan_template(template: &str) -> Result<()> {
    let patterns = tokens(template).filter_map(|token| match token {
        Token::Pattern(pattern) => Some(pattern),
        Token::Literal(_) => None,
    });
    let is_supported = |parts: Vec<Part>| {
        let mixes_clocks =
            parts.contains(&Part::Hour24) && (parts.contains(&Part::Hour12) || parts.contains(&Part::Meridiem));
        let lacks_hour = parts.contains(&Part::Meridiem) && !parts.contains(&Part::Hour12);
        parts.contains(&Part::Year) && parts.iter().all_unique() && !mixes_clocks && !lacks_hour
    };
    if patterns.map(part_of).collect::<Option<Vec<Part>>>().is_some_and(is_supported) {
        return Ok(());
    }
    Err(Error::new(Code::NotSupported, format!("the template {} is not supported", errors::quoted(template)))
        .with_hint(
            "Use YYYY, and at most one each of MM or Mon or Month, DD, HH24 or HH12 with AM, MI, SS, and MS or US.",
        ))
}

pub(crate) fn scan_timestamp(text: &str, template: &str) -> Result<i64> {
    check_scan_template(template)?;
    let invalid = || errors::invalid_text(Type::TimestampTz, text);
    let upper_case = text.to_ascii_uppercase();
    let mut rest = upper_case.trim_start();
    let mut parts = [None; Part::Meridiem as usize + 1];
    let mut tokens = tokens(template).peekable();
    while let Some(token) = tokens.next() {
        match token {
            Token::Pattern(pattern) => {
                let part = part_of(pattern).expect("the template has been checked");
                parts[part as usize] = Some(take(&mut rest, pattern.field).ok_or_else(invalid)?);
                // Before a literal, PostgreSQL would go on to read every digit as part of this number.
                let is_delimited = matches!(tokens.peek(), Some(Token::Literal(_)));
                let is_name = matches!(pattern.field, TemplateField::MonthName { .. } | TemplateField::Meridiem { .. });
                if is_delimited && rest.starts_with(|next: char| next.is_ascii_digit()) && !is_name {
                    return Err(invalid());
                }
            }
            Token::Literal(letter) if letter.is_alphanumeric() => {
                rest = rest.strip_prefix(letter.to_ascii_uppercase()).ok_or_else(invalid)?;
            }
            Token::Literal(_) => rest = rest.strip_prefix(|c: char| !c.is_alphanumeric()).unwrap_or(rest).trim_start(),
        }
    }
    if !rest.trim().is_empty() {
        return Err(invalid());
    }

    let [year, month, day, hour24, hour12, minutes, seconds, micros, meridiem] = parts;
    let year = year.expect("the template has a year");
    let hours = match hour12 {
        None => hour24.unwrap_or(0),
        Some(hour @ 1..=12) => hour % 12 + 12 * meridiem.unwrap_or(0),
        Some(_) => return Err(invalid()),
    };
    let [minutes, seconds, micros] = [minutes, seconds, micros].map(|field| field.unwrap_or(0));
    let date = NaiveDate::from_ymd_opt(year as i32, month.unwrap_or(1) as u32, day.unwrap_or(1) as u32);
    let date = date.filter(|_| year > 0 && hours < 24 && minutes < 60 && seconds < 60).ok_or_else(|| {
        Error::new(Code::DatetimeOverflow, format!("date/time field value out of range: {}", errors::quoted(text)))
    })?;
    Ok(calendar::midnight(date) + hours * HOUR + minutes * MINUTE + seconds * SECOND + micros)
}

/// Takes the value of `field` from the start of `rest`, which is in upper case.
fn take(rest: &mut &str, field: TemplateField) -> Option<i64> {
    let (value, length) = match field {
        TemplateField::MonthName { short } => MONTHS.iter().zip(1..).find_map(|(name, number)| {
            let name = name[..if short { 3 } else { name.len() }].to_ascii_uppercase();
            rest.starts_with(&name).then_some((number, name.len()))
        })?,
        TemplateField::Meridiem { dotted } => {
            let names = if dotted { ["A.M.", "P.M."] } else { ["AM", "PM"] };
            (names.iter().position(|name| rest.starts_with(name))? as i64, names[0].len())
        }
        _ => {
            let max_digits =
                if let TemplateField::Year(digits) | TemplateField::Fraction(digits) = field { digits } else { 2 };
            let length = rest.bytes().take(max_digits as usize).take_while(u8::is_ascii_digit).count();
            let scale = if let TemplateField::Fraction(_) = field { 10_i64.pow(6 - length as u32) } else { 1 };
            (rest[..length].parse::<i64>().ok()? * scale, length)
        }
    };
    *rest = &rest[length..];
    Some(value)
}
