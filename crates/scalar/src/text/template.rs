//! The templates of `to_char`, such as `YYYY-MM-DD HH24:MI`. Whatever is not a known pattern is copied.

use chrono::Datelike;

use super::print_integer;
use crate::calendar::{self, HOUR, MINUTE, SECOND};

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
const DAYS: [&str; 7] = ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];

/// What a pattern stands for, and the width that it is padded to.
#[derive(Clone, Copy)]
enum Piece {
    Number(i64, usize),
    Name(&'static str, usize),
}

pub(crate) fn format_timestamp(timestamp: i64, template: &str, out: &mut Vec<u8>) {
    let (pieces, mut rest) = (pieces(timestamp), template.as_bytes());
    while !rest.is_empty() {
        let padded = !starts_with(rest, "FM");
        rest = if padded { rest } else { &rest[2..] };
        let consumed = match (pieces.iter().find(|(pattern, _)| starts_with(rest, pattern)), rest) {
            (Some((pattern, piece)), _) => {
                piece.print(&rest[..pattern.len()], padded, out);
                pattern.len()
            }
            (None, [b'"', quoted @ ..]) => copy_quoted(quoted, out) + 2,
            (None, [b'\\', b'"', ..]) => {
                out.push(b'"');
                2
            }
            (None, _) => {
                out.extend(rest.first());
                1
            }
        };
        rest = rest.get(consumed..).unwrap_or_default();
    }
}

/// A pattern is written in one case, but that the name of a month or a day may begin with a capital.
fn starts_with(text: &[u8], pattern: &str) -> bool {
    let start = text.get(..pattern.len()).filter(|start| start.eq_ignore_ascii_case(pattern.as_bytes()));
    let free = usize::from(["MONTH", "MON", "DAY", "DY"].contains(&pattern));
    start.is_some_and(|start| start == pattern.as_bytes() || !start[free..].iter().any(u8::is_ascii_uppercase))
}

/// Copies up to the closing quote, and says how far on that is.
fn copy_quoted(quoted: &[u8], out: &mut Vec<u8>) -> usize {
    let mut length = 0;
    while quoted.get(length).is_some_and(|&byte| byte != b'"') {
        length += usize::from(matches!(quoted[length..], [b'\\', _, ..]));
        out.push(quoted[length]);
        length += 1;
    }
    length
}

impl Piece {
    /// A name takes the case in which its pattern was `written`.
    fn print(self, written: &[u8], padded: bool, out: &mut Vec<u8>) {
        match self {
            Self::Number(number, width) => print_integer(number, if padded { width } else { 1 }, out),
            Self::Name(name, width) => {
                let start = out.len();
                out.extend_from_slice(name.as_bytes());
                out.resize(start + name.len().max(if padded { width } else { 0 }), b' ');
                if written[0].is_ascii_lowercase() {
                    out[start..].make_ascii_lowercase();
                } else if written[1].is_ascii_uppercase() {
                    out[start..].make_ascii_uppercase();
                }
            }
        }
    }
}

/// Each pattern comes before those that it begins with.
fn pieces(timestamp: i64) -> [(&'static str, Piece); 35] {
    let (date, time) = calendar::split(timestamp);
    let (month, day) = (MONTHS[date.month0() as usize], DAYS[date.weekday().num_days_from_monday() as usize]);
    let (after_christ, year) = date.year_ce();
    let iso_year = calendar::without_year_zero(date.iso_week().year()).unsigned_abs();
    let era = Piece::Name(if after_christ { "AD" } else { "BC" }, 2);
    let count = |count: u32, width| Piece::Number(count.into(), width);
    let twelve_hour = Piece::Number((time / HOUR + 11) % 12 + 1, 2);
    let meridiem = Piece::Name(if time < 12 * HOUR { "AM" } else { "PM" }, 2);
    [
        ("YYYY", count(year, 4)),
        ("YYY", count(year % 1000, 3)),
        ("YY", count(year % 100, 2)),
        ("Y", count(year % 10, 1)),
        ("BC", era),
        ("AD", era),
        ("IYYY", count(iso_year, 4)),
        ("IYY", count(iso_year % 1000, 3)),
        ("IY", count(iso_year % 100, 2)),
        ("IW", count(date.iso_week().week(), 2)),
        ("ID", count(date.weekday().number_from_monday(), 1)),
        ("I", count(iso_year % 10, 1)),
        ("Q", count(date.quarter(), 1)),
        ("MONTH", Piece::Name(month, 9)),
        ("MON", Piece::Name(&month[..3], 3)),
        ("MM", count(date.month(), 2)),
        ("WW", count(date.ordinal0() / 7 + 1, 2)),
        ("W", count(date.day0() / 7 + 1, 1)),
        ("DAY", Piece::Name(day, 9)),
        ("DY", Piece::Name(&day[..3], 3)),
        ("DDD", count(date.ordinal(), 3)),
        ("DD", count(date.day(), 2)),
        ("D", count(date.weekday().number_from_sunday(), 1)),
        ("HH24", Piece::Number(time / HOUR, 2)),
        ("HH12", twelve_hour),
        ("HH", twelve_hour),
        ("MI", Piece::Number(time / MINUTE % 60, 2)),
        ("SSSS", Piece::Number(time / SECOND, 1)),
        ("SS", Piece::Number(time / SECOND % 60, 2)),
        ("MS", Piece::Number(time % SECOND / 1000, 3)),
        ("US", Piece::Number(time % SECOND, 6)),
        ("AM", meridiem),
        ("PM", meridiem),
        ("TZ", Piece::Name("UTC", 3)),
        ("OF", Piece::Name("+00", 3)),
    ]
}
