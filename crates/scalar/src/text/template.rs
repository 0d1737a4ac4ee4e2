//! The templates of `to_char`, `to_timestamp` and `to_date`, such as `YYYY-MM-DD HH24:MI`, and printing a time by one.
//!
//! Invariant: [`PATTERNS`] has every pattern that PostgreSQL 15 has. Text that is no pattern is copied, so a pattern
//! that was missing here would be printed as it was written, without an error.

use chrono::{Datelike, NaiveDate};
use deltaflow_model::{Code, Error, Result, Type};

use super::print_integer;
use crate::calendar::{self, DAY, HOUR, MINUTE, SECOND};
use crate::zones::Zone;
use crate::{Interval, work};

pub(super) const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(super) const DAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
pub(super) const ROMAN_MONTHS: [&str; 12] = ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];
/// The Julian day of 1 January 1970.
pub(super) const JULIAN_EPOCH: i64 = 2_440_588;

/// What a pattern stands for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TemplateField {
    Century,
    /// The last digits of the year, as many as given. Four means the whole year.
    Year(u32),
    /// The year with a comma after its thousands.
    YearWithComma,
    IsoYear(u32),
    Era {
        dotted: bool,
    },
    Quarter,
    Month,
    MonthName {
        short: bool,
    },
    RomanMonth,
    WeekOfYear,
    WeekOfMonth,
    IsoWeek,
    JulianDay,
    DayOfYear,
    IsoDayOfYear,
    DayOfMonth,
    DayOfWeek,
    IsoDayOfWeek,
    DayName {
        short: bool,
    },
    Meridiem {
        dotted: bool,
    },
    Hour24,
    Hour12,
    Minute,
    Second,
    SecondOfDay,
    /// The fraction of a second, with this many digits.
    Fraction(u32),
    ZoneName,
    ZoneHours,
    ZoneMinutes,
    ZoneOffset,
    /// `FX`, which prints nothing. It makes reading strict.
    FixedFormat,
}

/// Every pattern, in the order in which they are tried. A pattern comes before any that is a prefix of it.
const PATTERNS: [(&str, TemplateField); 54] = [
    ("YYYY", TemplateField::Year(4)),
    ("MM", TemplateField::Month),
    ("DDD", TemplateField::DayOfYear),
    ("DD", TemplateField::DayOfMonth),
    ("HH24", TemplateField::Hour24),
    ("HH12", TemplateField::Hour12),
    ("HH", TemplateField::Hour12),
    ("MI", TemplateField::Minute),
    ("SSSSS", TemplateField::SecondOfDay),
    ("SSSS", TemplateField::SecondOfDay),
    ("SS", TemplateField::Second),
    ("MS", TemplateField::Fraction(3)),
    ("US", TemplateField::Fraction(6)),
    ("FF1", TemplateField::Fraction(1)),
    ("FF2", TemplateField::Fraction(2)),
    ("FF3", TemplateField::Fraction(3)),
    ("FF4", TemplateField::Fraction(4)),
    ("FF5", TemplateField::Fraction(5)),
    ("FF6", TemplateField::Fraction(6)),
    ("AM", TemplateField::Meridiem { dotted: false }),
    ("PM", TemplateField::Meridiem { dotted: false }),
    ("A.M.", TemplateField::Meridiem { dotted: true }),
    ("P.M.", TemplateField::Meridiem { dotted: true }),
    ("Y,YYY", TemplateField::YearWithComma),
    ("YYY", TemplateField::Year(3)),
    ("YY", TemplateField::Year(2)),
    ("Y", TemplateField::Year(1)),
    ("CC", TemplateField::Century),
    ("BC", TemplateField::Era { dotted: false }),
    ("AD", TemplateField::Era { dotted: false }),
    ("B.C.", TemplateField::Era { dotted: true }),
    ("A.D.", TemplateField::Era { dotted: true }),
    ("IYYY", TemplateField::IsoYear(4)),
    ("IYY", TemplateField::IsoYear(3)),
    ("IY", TemplateField::IsoYear(2)),
    ("IW", TemplateField::IsoWeek),
    ("IDDD", TemplateField::IsoDayOfYear),
    ("ID", TemplateField::IsoDayOfWeek),
    ("I", TemplateField::IsoYear(1)),
    ("Q", TemplateField::Quarter),
    ("MONTH", TemplateField::MonthName { short: false }),
    ("MON", TemplateField::MonthName { short: true }),
    ("RM", TemplateField::RomanMonth),
    ("WW", TemplateField::WeekOfYear),
    ("W", TemplateField::WeekOfMonth),
    ("DAY", TemplateField::DayName { short: false }),
    ("DY", TemplateField::DayName { short: true }),
    ("D", TemplateField::DayOfWeek),
    ("J", TemplateField::JulianDay),
    ("TZH", TemplateField::ZoneHours),
    ("TZM", TemplateField::ZoneMinutes),
    ("TZ", TemplateField::ZoneName),
    ("OF", TemplateField::ZoneOffset),
    ("FX", TemplateField::FixedFormat),
];

/// One part of a template.
#[derive(Clone, Copy)]
pub(super) enum Token<'a> {
    Pattern(Pattern<'a>),
    /// A character that stands for itself.
    Literal(char),
}

/// A field with its modifiers, such as `FMDDth`.
#[derive(Clone, Copy)]
pub(super) struct Pattern<'a> {
    pub field: TemplateField,
    /// The field as it was written, which decides the case of a name.
    written: &'a str,
    /// `FM` or `TM` in either case, or empty.
    pub prefix: &'a str,
    /// `TH`, `th` or `SP`, or empty.
    pub suffix: &'a str,
}

/// The parts of a template. `FMDD"th" Mon` is the pattern `FMDD`, the literals `t`, `h` and a space, and `Mon`.
pub(super) fn tokens(template: &str) -> impl Iterator<Item = Token<'_>> {
    let mut rest = template;
    let mut in_quotes = false;
    std::iter::from_fn(move || {
        loop {
            if !in_quotes {
                // A prefix that no field follows is dropped.
                let prefix = take_any(&mut rest, &["FM", "fm", "TM", "tm"]);
                if let Some((written, field)) = take_field(&mut rest) {
                    let suffix = take_any(&mut rest, &["TH", "th", "SP"]);
                    return Some(Token::Pattern(Pattern { field, written, prefix, suffix }));
                }
            }
            // A backslash escapes anything within quotes, and only a quote outside them.
            let mut chars = rest.chars();
            let first = chars.next()?;
            let is_escape = first == '\\' && chars.clone().next().is_some_and(|next| in_quotes || next == '"');
            let literal = if is_escape { chars.next()? } else { first };
            rest = chars.as_str();
            if first != '"' {
                return Some(Token::Literal(literal));
            }
            in_quotes = !in_quotes;
        }
    })
}

/// Takes whichever of `choices` the text begins with, or else nothing.
fn take_any<'a>(text: &mut &'a str, choices: &[&str]) -> &'a str {
    let length = choices.iter().find(|choice| text.starts_with(**choice)).map_or(0, |choice| choice.len());
    let (taken, rest) = text.split_at(length);
    *text = rest;
    taken
}

/// Takes the field that `text` begins with. A field is written in upper or in lower case, and the name of a month or a
/// day may also be capitalised.
fn take_field<'a>(text: &mut &'a str) -> Option<(&'a str, TemplateField)> {
    // This tries each spelling of each field in turn, at every position in a template.
    work::spend(400);
    let first = text.bytes().next().filter(u8::is_ascii_alphabetic)?.to_ascii_uppercase();
    for &(pattern, field) in PATTERNS.iter().filter(|(pattern, _)| pattern.as_bytes()[0] == first) {
        let Some((written, rest)) = text.split_at_checked(pattern.len()) else { continue };
        let may_be_capital =
            usize::from(matches!(field, TemplateField::MonthName { .. } | TemplateField::DayName { .. }));
        let is_lower_case = !written.bytes().skip(may_be_capital).any(|byte| byte.is_ascii_uppercase());
        if written == pattern || (is_lower_case && written.eq_ignore_ascii_case(pattern)) {
            *text = rest;
            return Some((written, field));
        }
    }
    None
}

/// The length in microseconds of the periods, such as whole minutes, within which `template` prints every time alike.
pub fn template_resolution(template: &str) -> i64 {
    let resolution = |token| match token {
        Token::Literal(_) => DAY,
        Token::Pattern(Pattern { field, .. }) => match field {
            TemplateField::Fraction(digits) => SECOND / 10_i64.pow(digits),
            TemplateField::Second | TemplateField::SecondOfDay => SECOND,
            TemplateField::Minute => MINUTE,
            TemplateField::Hour24 | TemplateField::Hour12 | TemplateField::Meridiem { .. } => HOUR,
            _ => DAY,
        },
    };
    tokens(template).map(resolution).min().unwrap_or(DAY)
}

/// `to_char` of a value of type `ty`, which is a timestamp with or without a time zone. It is shown in `zone`, or else in
/// UTC.
pub(crate) fn format_timestamp(timestamp: i64, ty: Type, template: &str, zone: Option<&Zone>, out: &mut Vec<u8>) {
    let local = zone.map_or(timestamp, |zone| zone.local(timestamp));
    let (date, time) = calendar::split(local);
    for token in tokens(template) {
        match token {
            Token::Literal(literal) => out.extend_from_slice(literal.encode_utf8(&mut [0; 4]).as_bytes()),
            Token::Pattern(pattern @ Pattern { field: TemplateField::ZoneName, .. }) if ty == Type::TimestampTz => {
                pattern.print_text(&zone.map_or_else(|| "UTC".into(), |zone| zone.label(timestamp)), 0, out);
            }
            Token::Pattern(pattern) => pattern.print(date, time, local - timestamp, out),
        }
    }
}

/// `to_char` of an interval. Each field shows its own part, so `HH24` may exceed 23 and does not include the days.
pub(crate) fn format_interval(Interval { months, days, micros }: Interval, template: &str) -> Result<String> {
    let mut out = Vec::new();
    for token in tokens(template) {
        let pattern = match token {
            Token::Pattern(pattern) => pattern,
            Token::Literal(literal) => {
                out.extend_from_slice(literal.encode_utf8(&mut [0; 4]).as_bytes());
                continue;
            }
        };
        // The width is the number of digits, unless the flag says that a minus sign counts as one of them.
        let (number, width, counts_sign) = match pattern.field {
            TemplateField::Year(4) => ((months / 12).into(), 4, false),
            TemplateField::Year(digits) => ((months / 12 % 10_i32.pow(digits)).into(), digits as usize, false),
            TemplateField::Month => ((months % 12).into(), 2, false),
            TemplateField::DayOfMonth => (days.into(), 2, true),
            TemplateField::Hour24 => (micros / HOUR, 2, false),
            TemplateField::Hour12 => (
                Some(micros / HOUR % 12).filter(|&hour| hour != 0).unwrap_or(12),
                2 + usize::from(micros <= -HOUR),
                true,
            ),
            TemplateField::Minute => (micros / MINUTE % 60, 2, false),
            TemplateField::Second => (micros / SECOND % 60, 2, false),
            TemplateField::SecondOfDay => (micros / SECOND, 1, true),
            TemplateField::Fraction(digits) => (micros % SECOND / 10_i64.pow(6 - digits), digits as usize, true),
            _ => {
                let message = format!("the pattern {} is not supported for an interval", pattern.written);
                return Err(Error::new(Code::NotSupported, message));
            }
        };
        let is_padded =
            !pattern.prefix.eq_ignore_ascii_case("FM") || matches!(pattern.field, TemplateField::Fraction(_));
        out.extend((number < 0).then_some(b'-'));
        print_integer(
            number.unsigned_abs(),
            if is_padded { width - usize::from(counts_sign && number < 0) } else { 0 },
            &mut out,
        );
        pattern.print_ordinal_suffix(number.abs(), &mut out);
    }
    Ok(String::from_utf8(out).expect("the template is UTF-8"))
}

/// The two letters that make a number ordinal, given its last two digits.
pub(super) fn ordinal_suffix(number: i64) -> &'static str {
    match (number % 100, number % 10) {
        (11..=13, _) => "th",
        (_, 1) => "st",
        (_, 2) => "nd",
        (_, 3) => "rd",
        _ => "th",
    }
}

impl Pattern<'_> {
    /// Prints this field of a timestamp. `time` is in microseconds since midnight, and `offset` in those east of Greenwich.
    fn print(self, date: NaiveDate, time: i64, offset: i64, out: &mut Vec<u8>) {
        let is_padded = !self.prefix.eq_ignore_ascii_case("FM");
        let padded = |width: usize| if is_padded { width } else { 0 };
        let (is_common_era, year) = date.year_ce();
        let iso_day = date.weekday().number_from_monday();
        let last_digits = |year: u32, digits| if digits == 4 { year } else { year % 10_u32.pow(digits) };

        // A name is printed at once. A number and its minimum width are printed after the match.
        let (number, width): (i64, usize) = match self.field {
            TemplateField::MonthName { short } => return self.print_name(MONTHS[date.month0() as usize], short, out),
            TemplateField::DayName { short } => return self.print_name(DAYS[iso_day as usize - 1], short, out),
            TemplateField::RomanMonth => return self.print_text(ROMAN_MONTHS[date.month0() as usize], padded(4), out),
            TemplateField::Era { dotted } => {
                let names = if dotted { ["B.C.", "A.D."] } else { ["BC", "AD"] };
                return self.print_text(names[usize::from(is_common_era)], 0, out);
            }
            TemplateField::Meridiem { dotted } => {
                let names = if dotted { ["A.M.", "P.M."] } else { ["AM", "PM"] };
                return self.print_text(names[usize::from(time >= 12 * HOUR)], 0, out);
            }
            TemplateField::ZoneName | TemplateField::FixedFormat => return,
            TemplateField::ZoneOffset | TemplateField::ZoneHours => {
                let is_whole = self.field == TemplateField::ZoneOffset;
                let minutes = offset.abs() / MINUTE % 60;
                out.push(if offset < 0 { b'-' } else { b'+' });
                print_integer(offset.abs() / HOUR, if is_whole { padded(2) } else { 2 }, out);
                if is_whole && offset % HOUR != 0 {
                    out.push(b':');
                    print_integer(minutes, 2, out);
                }
                return;
            }
            TemplateField::ZoneMinutes => return print_integer(offset.abs() / MINUTE % 60, 2, out),
            TemplateField::YearWithComma => {
                print_integer(year / 1000, 1, out);
                out.push(b',');
                ((year % 1000).into(), 3)
            }
            TemplateField::Century => {
                out.extend((!is_common_era).then_some(b'-'));
                (year.div_ceil(100).into(), padded(2))
            }
            TemplateField::Year(digits) => (last_digits(year, digits).into(), padded(digits as usize)),
            TemplateField::IsoYear(digits) => {
                let year = calendar::without_year_zero(date.iso_week().year()).unsigned_abs();
                (last_digits(year, digits).into(), padded(digits as usize))
            }
            TemplateField::Quarter => (date.quarter().into(), 1),
            TemplateField::Month => (date.month().into(), padded(2)),
            TemplateField::WeekOfYear => ((date.ordinal0() / 7 + 1).into(), padded(2)),
            TemplateField::WeekOfMonth => ((date.day0() / 7 + 1).into(), 1),
            TemplateField::IsoWeek => (date.iso_week().week().into(), padded(2)),
            TemplateField::JulianDay => (i64::from(date.to_epoch_days()) + JULIAN_EPOCH, 1),
            TemplateField::DayOfYear => (date.ordinal().into(), padded(3)),
            TemplateField::IsoDayOfYear => ((date.iso_week().week0() * 7 + iso_day).into(), padded(3)),
            TemplateField::DayOfMonth => (date.day().into(), padded(2)),
            TemplateField::DayOfWeek => (date.weekday().number_from_sunday().into(), 1),
            TemplateField::IsoDayOfWeek => (iso_day.into(), 1),
            TemplateField::Hour24 => (time / HOUR, padded(2)),
            TemplateField::Hour12 => ((time / HOUR + 11) % 12 + 1, padded(2)),
            TemplateField::Minute => (time / MINUTE % 60, padded(2)),
            TemplateField::Second => (time / SECOND % 60, padded(2)),
            TemplateField::SecondOfDay => (time / SECOND, 1),
            TemplateField::Fraction(digits) => (time % SECOND / 10_i64.pow(6 - digits), digits as usize),
        };
        print_integer(number, width, out);
        self.print_ordinal_suffix(number, out);
    }

    /// Prints the name of a month or a day. `TM` asks for it unpadded and in the session's language, which is English.
    fn print_name(self, name: &str, short: bool, out: &mut Vec<u8>) {
        const MAX_NAME_LENGTH: usize = "September".len();
        let width = if short || !self.prefix.is_empty() { 0 } else { MAX_NAME_LENGTH };
        self.print_text(if short { &name[..3] } else { name }, width, out);
    }

    /// Prints `text` in the case that the pattern was written in, padded with spaces to `width`.
    fn print_text(self, text: &str, width: usize, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend_from_slice(text.as_bytes());
        out.resize(start + text.len().max(width), b' ');
        if !self.written.bytes().any(|byte| byte.is_ascii_uppercase()) {
            out[start..].make_ascii_lowercase();
        } else if !self.written.bytes().any(|byte| byte.is_ascii_lowercase()) {
            out[start..].make_ascii_uppercase();
        }
    }

    fn print_ordinal_suffix(self, number: i64, out: &mut Vec<u8>) {
        let mut suffix = ordinal_suffix(number).as_bytes().to_vec();
        match self.suffix {
            "th" => {}
            "TH" => suffix.make_ascii_uppercase(),
            // PostgreSQL accepts `SP`, for spelling a number out, and does nothing for it.
            _ => return,
        }
        out.extend(suffix);
    }
}
