//! Reads a time by a template, for `to_timestamp` and `to_date`.
//!
//! It is as lenient as PostgreSQL: any separator matches any other, and the text may end before the template does or
//! go on after it.

use chrono::{Datelike, Days, NaiveDate, Weekday};
use deltaflow_model::{Code, Error, Result, Type};

use super::template::{DAYS, JULIAN_EPOCH, MONTHS, Pattern, ROMAN_MONTHS, TemplateField, Token, tokens};
use crate::calendar::{self, HOUR, MINUTE, SECOND};
use crate::zones::Zone;
use crate::{check_range, errors};

/// The parts of a time that a template may give.
#[derive(Clone, Copy)]
enum Part {
    Century,
    Year,
    /// 1 if the year is before Christ.
    Era,
    Month,
    Week,
    WeekOfMonth,
    JulianDay,
    DayOfYear,
    DayOfMonth,
    /// From 1 for Monday.
    Weekday,
    Hour,
    /// 0 before noon, and 1 after.
    Meridiem,
    Minute,
    Second,
    SecondOfDay,
    Microsecond,
    ZoneHours,
    ZoneMinutes,
    Ignored,
}

/// What has been read of a text.
#[derive(Default)]
struct ScannedTime {
    parts: [Option<i64>; Part::Ignored as usize + 1],
    /// Whether the year, week and day are those of ISO 8601.
    is_iso: bool,
    has_twelve_hours: bool,
    has_short_year: bool,
    is_west: bool,
}

/// Fails if no text could be read by `template`.
pub(crate) fn check_scan_template(template: &str) -> Result<()> {
    let is_zone = |token| {
        matches!(token, Token::Pattern(Pattern { field: TemplateField::ZoneName | TemplateField::ZoneOffset, .. }))
    };
    if tokens(template).any(is_zone) {
        return Err(Error::new(Code::NotSupported, "TZ and OF are supported only in to_char").with_hint("Use TZH:TZM."));
    }
    Ok(())
}

/// Reads a `timestamptz` or a `date`. A time without an offset is in `zone`, or else in UTC.
pub(crate) fn scan_timestamp(text: &str, template: &str, ty: Type, zone: Option<&Zone>) -> Result<i64> {
    check_scan_template(template)?;
    let scanned =
        ScannedTime::of(&text.to_ascii_uppercase(), template).ok_or_else(|| errors::invalid_text(ty, text))?;
    let overflow =
        || Error::new(Code::DatetimeOverflow, format!("date/time field value out of range: {}", errors::quoted(text)));
    let (date, time) = scanned.date().zip(scanned.time()).ok_or_else(overflow)?;
    let word = match zone.filter(|_| scanned.get(Part::ZoneHours).is_none()) {
        _ if ty == Type::Date => date.to_epoch_days().into(),
        Some(zone) => zone.instant(calendar::midnight(date) + time),
        None => calendar::midnight(date) + time,
    };
    check_range(word, ty)
}

impl ScannedTime {
    fn of(text: &str, template: &str) -> Option<Self> {
        let is_separator = |c: char| c.is_ascii() && !c.is_ascii_alphanumeric();
        let mut scanned = Self::default();
        let mut rest = text;
        // The number of spaces and separators that were skipped beyond those in the template.
        let mut skipped = 0;
        let is_fixed = template.get(..2).is_some_and(|start| start.eq_ignore_ascii_case("fx"));
        let skip_spaces = |rest: &mut &str| {
            let count = if is_fixed { 0 } else { rest.len() - rest.trim_ascii_start().len() };
            *rest = &rest[count..];
            count as isize
        };
        skipped += skip_spaces(&mut rest);
        let mut tokens = tokens(template).peekable();
        while let Some((token, first)) = tokens.next().zip(rest.chars().next()) {
            match token {
                Token::Literal(wanted) if is_separator(wanted) && !is_fixed && !is_separator(first) => skipped -= 1,
                Token::Literal(wanted) if !is_separator(wanted) && skipped > 0 => skipped -= 1,
                Token::Literal(_) => rest = &rest[first.len_utf8()..],
                Token::Pattern(pattern) => {
                    skipped += skip_spaces(&mut rest);
                    // A minus that was skipped as a spare separator is the sign of a zone.
                    let follows_minus = skipped > 0 && text[..text.len() - rest.len()].ends_with('-');
                    scanned.is_west |= pattern.field == TemplateField::ZoneHours
                        && (follows_minus && !rest.starts_with('+') || rest.starts_with('-'));
                    let is_delimited = match tokens.peek() {
                        Some(Token::Pattern(next)) => !is_numeric(next.field),
                        Some(Token::Literal(next)) => !next.is_ascii_digit(),
                        None => true,
                    };
                    scanned.take(
                        &mut rest,
                        pattern.field,
                        is_delimited || !pattern.prefix.is_empty() || !pattern.suffix.is_empty(),
                    )?;
                    if pattern.suffix.eq_ignore_ascii_case("th") {
                        rest = rest.get(2..).unwrap_or_default();
                    }
                    skipped = skip_spaces(&mut rest);
                }
            }
        }
        Some(scanned)
    }

    /// Takes one field from the start of `rest`, which is in upper case. A number that `is_delimited` may have any
    /// number of digits, and any other must have its full width.
    fn take(&mut self, rest: &mut &str, field: TemplateField, is_delimited: bool) -> Option<()> {
        use TemplateField as Field;
        if field == Field::ZoneHours {
            // The sign does not count towards the width.
            *rest = rest.strip_prefix(['+', '-', ' ']).unwrap_or(rest);
        }
        let before = rest.len();
        let mut number = |width| take_number(rest, (!is_delimited).then_some(width));
        self.is_iso |= matches!(field, Field::IsoYear(_) | Field::IsoWeek | Field::IsoDayOfYear | Field::IsoDayOfWeek);
        self.has_twelve_hours |= matches!(field, Field::Hour12 | Field::Meridiem { .. });
        let (part, value) = match field {
            Field::Year(width) | Field::IsoYear(width) => {
                let year = number(width as usize)?;
                self.has_short_year = width <= 2;
                (Part::Year, if width < 4 && before - rest.len() < 4 { near_2020(year) } else { year })
            }
            Field::YearWithComma => {
                let thousands = take_number(rest, None)?;
                *rest = rest.strip_prefix(',')?;
                (Part::Year, 1000 * thousands + take_number(rest, Some(3))?)
            }
            Field::Century => (Part::Century, number(2)?),
            Field::Month => (Part::Month, number(2)?),
            Field::WeekOfYear | Field::IsoWeek => (Part::Week, number(2)?),
            Field::WeekOfMonth => (Part::WeekOfMonth, number(1)?),
            Field::JulianDay => (Part::JulianDay, number(1)?),
            Field::DayOfYear | Field::IsoDayOfYear => (Part::DayOfYear, number(3)?),
            Field::DayOfMonth => (Part::DayOfMonth, number(2)?),
            Field::IsoDayOfWeek => (Part::Weekday, number(1)?),
            Field::Hour24 | Field::Hour12 => (Part::Hour, number(2)?),
            Field::Minute => (Part::Minute, number(2)?),
            Field::Second => (Part::Second, number(2)?),
            Field::SecondOfDay => (Part::SecondOfDay, number(5)?),
            Field::ZoneHours => (Part::ZoneHours, number(2)?),
            Field::ZoneMinutes => (Part::ZoneMinutes, number(2)?),
            Field::Quarter | Field::DayOfWeek => (Part::Ignored, number(1).map(|_| 0)?),
            Field::Fraction(width) => {
                let digits = number(width as usize)?;
                let micros = digits * 10_i64.pow(6_u32.saturating_sub((before - rest.len()) as u32));
                (Part::Microsecond, deltaflow_model::round_time(micros, Type::Time, width as u8))
            }
            Field::MonthName { short } => (Part::Month, 1 + take_name(rest, &MONTHS, short)?),
            Field::RomanMonth => (Part::Month, 1 + take_name(rest, &ROMAN_MONTHS, false)?),
            Field::DayName { short } => (Part::Weekday, 1 + take_name(rest, &DAYS, short)?),
            Field::Era { dotted } => {
                (Part::Era, take_name(rest, if dotted { &["A.D.", "B.C."] } else { &["AD", "BC"] }, false)?)
            }
            Field::Meridiem { dotted } => {
                (Part::Meridiem, take_name(rest, if dotted { &["A.M.", "P.M."] } else { &["AM", "PM"] }, false)?)
            }
            Field::FixedFormat | Field::ZoneName | Field::ZoneOffset => return Some(()),
        };
        // A part that is given twice must be the same both times.
        self.parts[part as usize].replace(value).is_none_or(|earlier| earlier == value).then_some(())
    }

    fn get(&self, part: Part) -> Option<i64> {
        self.parts[part as usize]
    }

    fn date(&self) -> Option<NaiveDate> {
        if let Some(day) = self.get(Part::JulianDay) {
            return NaiveDate::from_epoch_days((day - JULIAN_EPOCH).try_into().ok()?);
        }
        // PostgreSQL takes a zero for a part that is missing, and counts a negative century back from Christ.
        let [century, year] = [Part::Century, Part::Year].map(|part| self.get(part).filter(|&it| it != 0));
        let era = if self.get(Part::Era) == Some(1) { -1 } else { 1 };
        let year = match (century.map(|century| era * century), year) {
            (Some(century), Some(year)) if self.has_short_year => {
                century.signum() * (100 * (century.abs() - 1) + (year + 99) % 100 + 1)
            }
            (Some(century @ ..0), None) => 100 * century,
            (Some(century), None) => 100 * (century - 1) + 1,
            (_, year) => era * year.unwrap_or(0),
        };
        let year = i32::try_from(year + i64::from(year < 0)).ok()?;
        let after = |date: NaiveDate, days: i64| date.checked_add_days(Days::new(days.try_into().ok()?));
        let week_start = |week: i64| 7 * (week - 1) + 1;
        let day_of_year = self.get(Part::DayOfYear).or(self.get(Part::Week).map(week_start));
        match day_of_year {
            Some(day) if self.is_iso => {
                let weekday = self.get(Part::Week).and(self.get(Part::Weekday)).unwrap_or(1);
                after(NaiveDate::from_isoywd_opt(year, 1, Weekday::Mon)?, day + weekday - 2)
            }
            Some(day) if self.get(Part::DayOfMonth).is_none() => NaiveDate::from_yo_opt(year, day.try_into().ok()?),
            _ => {
                let day = self.get(Part::WeekOfMonth).map(week_start).or(self.get(Part::DayOfMonth));
                let [month, day] = [self.get(Part::Month), day].map(|part| part.filter(|&part| part != 0).unwrap_or(1));
                NaiveDate::from_ymd_opt(year, month.try_into().ok()?, 1)?.with_day(day.try_into().ok()?)
            }
        }
    }

    /// The microseconds after midnight in UTC.
    fn time(&self) -> Option<i64> {
        let within = |part, limit| Some(self.get(part).unwrap_or(0)).filter(|value| (0..limit).contains(value));
        let hour = match (self.has_twelve_hours, self.get(Part::Hour)) {
            (true, Some(hour)) => (1..=12).contains(&hour).then_some(hour % 12 + 12 * within(Part::Meridiem, 2)?)?,
            _ => within(Part::Hour, 24)?,
        };
        let clock = hour * HOUR + within(Part::Minute, 60)? * MINUTE + within(Part::Second, 60)? * SECOND;
        let clock = if clock == 0 { within(Part::SecondOfDay, 86_400)? * SECOND } else { clock };
        let offset = within(Part::ZoneHours, 16)? * HOUR + within(Part::ZoneMinutes, 60)? * MINUTE;
        Some(clock + within(Part::Microsecond, SECOND + 1)? + if self.is_west { offset } else { -offset })
    }
}

fn is_numeric(field: TemplateField) -> bool {
    use TemplateField::{DayName, Era, Meridiem, MonthName, RomanMonth, ZoneHours};
    !matches!(field, DayName { .. } | Era { .. } | Meridiem { .. } | MonthName { .. } | RomanMonth | ZoneHours)
}

/// Takes a number of exactly `width` characters, or else of any length.
fn take_number(rest: &mut &str, width: Option<usize>) -> Option<i64> {
    let sign = usize::from(rest.starts_with(['+', '-']));
    let length = width.unwrap_or_else(|| sign + rest.bytes().skip(sign).take_while(u8::is_ascii_digit).count());
    let (digits, after) = rest.split_at_checked(length)?;
    *rest = after;
    digits.parse::<i32>().ok().map(i64::from)
}

/// Takes the longest of the `names`, or of their first three letters, and returns its position.
fn take_name(rest: &mut &str, names: &[&str], is_short: bool) -> Option<i64> {
    let names = names.iter().map(|name| name[..if is_short { 3 } else { name.len() }].to_ascii_uppercase()).zip(0..);
    let (name, position) = names.filter(|(name, _)| rest.starts_with(name)).max_by_key(|(name, _)| name.len())?;
    *rest = &rest[name.len()..];
    Some(position)
}

/// The year with these last digits that is nearest to 2020.
fn near_2020(digits: i64) -> i64 {
    digits
        + if matches!(digits, ..70 | 100..520) {
            2000
        } else if digits < 100 {
            1900
        } else {
            1000
        }
}
