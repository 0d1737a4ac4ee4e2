//! Refuses a value from a source that its column would round or cut, where an `INSERT` would fit it in.
//!
//! Invariant: a value that passes reads back as the number, the text or the time that was given. Only digits below a
//! microsecond are exempt, since no column could keep them. See `journal/sources-never-round.md`.

use deltaflow_model::{Code, Error, Result, Type, ValueRef, round_time, word_to_float};
use deltaflow_scalar::array;
use deltaflow_scalar::text::{self, TimeFormat};

use super::builder::excerpt;

const MICROS_PER_DAY: i64 = 86_400_000_000;
/// This many digits identify any `real`, and any `double precision`, so no program needs more to write one.
const MAX_REAL_DIGITS: usize = 9;
const MAX_DOUBLE_DIGITS: usize = 17;
/// No float has more significant digits than this, even when it is written out in full.
const MAX_FLOAT_DIGITS: usize = 767;

/// What a decoder does with a value that has more digits or characters than its column keeps.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ValueFit {
    /// It is rounded or cut, as by an `INSERT`.
    Rounded,
    /// Its row is malformed.
    Exact,
    /// The same, but for the last digit of a fraction, which writers of JSON do not all round to the nearest. One of up
    /// to 17 digits is a `double precision` already, and Java 17 cuts off some `real` values where it should round up.
    ExactFromJsonNumber,
}

impl ValueFit {
    /// Fails if `value`, which was parsed from `given` as a `ty`, has lost a part of it.
    pub(super) fn check(self, given: &str, value: ValueRef<'_>, ty: Type, times: &TimeFormat) -> Result<()> {
        let is_kept = match (ty, value) {
            _ if self == Self::Rounded || !may_round(ty) => true,
            (Type::Array(_), _) => {
                return array::parse_text(given, ty, &mut Vec::new(), |item, ty, scratch| {
                    let element = times.parse(item, ty, scratch)?;
                    self.check(item, element, ty, times).map(|()| element)
                });
            }
            (Type::Numeric(Some((_, scale))), _) => SignificantDigits::of(given).last_place >= -i64::from(scale),
            (Type::Varchar(Some(length)) | Type::Char(Some(length)), _) => {
                given.len() <= length as usize || given.chars().count() <= length as usize
            }
            (Type::Float4 | Type::Float8, ValueRef::Word(word)) => self.keeps_float(given, word, ty),
            (Type::Date, ValueRef::Word(days)) => keeps_date(given, days, times),
            (Type::Time, _) => keeps_time(given),
            _ => true,
        };
        if is_kept { Ok(()) } else { Err(would_change(given, &ty)) }
    }

    /// Fails if a column of times that keeps so many `decimals` of a second would round `value`.
    pub(super) fn check_decimals(self, value: ValueRef<'_>, ty: Type, decimals: u8) -> Result<()> {
        match value {
            ValueRef::Word(micros) if self != Self::Rounded && round_time(micros, ty, decimals) != micros => {
                Err(would_change(&text::to_string(value, ty), &format_args!("{ty} with {decimals} decimals")))
            }
            _ => Ok(()),
        }
    }

    /// A float keeps a number if it is printed as that number, in the shortest way, also as a double, or to as many digits
    /// as were given. So a `real` keeps `0.1` and `0.100000001`, and not `0.100000002`.
    fn keeps_float(self, given: &str, word: i64, ty: Type) -> bool {
        let float = word_to_float(word);
        if float == 0.0 || !float.is_finite() {
            return true;
        }
        let digits = SignificantDigits::of(given);
        let is_json_fraction = self == Self::ExactFromJsonNumber && given.contains(['.', 'e', 'E']);
        let sure_count = match ty {
            Type::Float4 if (float as f32).is_normal() => f32::DIGITS as usize,
            Type::Float8 if is_json_fraction => MAX_DOUBLE_DIGITS,
            Type::Float8 if float.is_normal() => f64::DIGITS as usize,
            _ => 0,
        };
        let count = digits.bytes().count();
        let is_within_last_digit = || {
            let unit = 10_f64.powf(digits.last_place as f64);
            // A unit below 1 is not exact as a float, so it needs a margin.
            let limit = if digits.last_place < 0 { 0.99 * unit } else { unit };
            given.parse::<f64>().is_ok_and(|given| (given - float).abs() < limit)
        };
        count <= sure_count
            || is_json_fraction && count <= MAX_REAL_DIGITS && is_within_last_digit()
            || digits.are_those_of(&format!("{float:e}"))
            || digits.are_those_of(&text::to_string(ValueRef::Word(word), ty))
            || count <= MAX_FLOAT_DIGITS && digits.are_those_of(&format!("{float:.*e}", count - 1))
    }
}

/// Whether a column of this type may read a text as another value, instead of refusing it. A column of times that has a
/// precision does so too.
pub fn may_round(ty: Type) -> bool {
    use Type::{Char, Date, Float4, Float8, Numeric, Time, Varchar};
    matches!(
        ty.element().unwrap_or(ty),
        Numeric(Some(_)) | Varchar(Some(_)) | Char(Some(_)) | Float4 | Float8 | Date | Time
    )
}

/// A date keeps a timestamp only if that is at midnight.
fn keeps_date(given: &str, days: i64, times: &TimeFormat) -> bool {
    given.len() <= "2027-01-31".len() && !given.contains(':')
        || !matches!(times.parse(given, Type::Timestamp, &mut Vec::new()),
            Ok(ValueRef::Word(micros)) if days.saturating_mul(MICROS_PER_DAY) != micros)
}

/// A time of day keeps no date, and no offset from UTC.
fn keeps_time(given: &str) -> bool {
    if given.bytes().all(|byte| byte.is_ascii_digit() || matches!(byte, b':' | b'.')) {
        return true;
    }
    let read = |text: &str, ty| text::parse(text, ty, &mut Vec::new()).ok().map(ValueRef::to_value);
    let on_a_day = format!("2000-01-01 {given}");
    read(given, Type::Date).is_none() && read(&on_a_day, Type::Timestamp) == read(&on_a_day, Type::TimestampTz)
}

/// The digits of a number from the first to the last that is not zero. For `-0.0250e1` they are `25`, and the last is in
/// place -2.
struct SignificantDigits<'a> {
    /// The digits, which may have a point among them.
    text: &'a str,
    /// The power of ten that the last digit counts, or 0 if there is no digit.
    last_place: i64,
}

impl<'a> SignificantDigits<'a> {
    /// `number` must be well-formed.
    fn of(number: &'a str) -> Self {
        let number = number.trim_ascii();
        let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
        let point = mantissa.find('.').unwrap_or(mantissa.len()) as i64;
        let is_padding = |letter: char| !matches!(letter, '1'..='9');
        let head = mantissa.trim_end_matches(is_padding);
        let end = head.len() as i64;
        let place = if end > point { point + 1 - end } else { point - end };
        let last_place = if head.is_empty() { 0 } else { place.saturating_add(exponent.parse().unwrap_or(0)) };
        Self { text: head.trim_start_matches(is_padding), last_place }
    }

    fn bytes(&self) -> impl Iterator<Item = u8> {
        self.text.bytes().filter(u8::is_ascii_digit)
    }

    fn are_those_of(&self, number: &str) -> bool {
        let other = SignificantDigits::of(number);
        self.last_place == other.last_place && self.bytes().eq(other.bytes())
    }
}

#[cold]
fn would_change(given: &str, ty: &dyn std::fmt::Display) -> Error {
    Error::new(
        Code::BadRow,
        format!("its type, {ty}, would round or cut \"{}\"; use a type that holds it", excerpt(given)),
    )
}

#[cfg(test)]
mod tests {
    use deltaflow_model::{Field, Op, Table, TableId};

    use super::super::{BatchFormat, Notations, Objects, TextRows};
    use super::*;

    #[test]
    fn a_source_refuses_what_a_batch_rounds() {
        let cents = Type::Numeric(Some((6, 2)));
        let cases: [(_, _, &[_], &[_]); 11] = [
            (cents, None, &["0.02", "1.5000", "149e-2", "0e-9", "100", "-.1"], &["0.0149", "1e-3", "-1.005"]),
            (Type::Numeric(Some((6, 0))), None, &["100", "1.0", "1.5e1"], &["0.5", "15e-1"]),
            (Type::Varchar(Some(3)), None, &["äöü", "a  "], &["abc ", "a   "]),
            (Type::Char(Some(3)), None, &["a", "a  "], &["abc "]),
            (
                Type::Float4,
                None,
                &["0.1", "0.100000001", "0.10000000149011612", "16777216", "NaN", "1e-45", "-0"],
                &["0.100000002", "16777217", "0.123456789", "1.2e-45"],
            ),
            (
                Type::Float8,
                None,
                &["0.1", "0.10000000000000001", "0.30000000000000004", "9223372036854775808", "5e-324"],
                &["9007199254740993", "0.1234567890123456789"],
            ),
            (Type::Date, None, &["2027-01-04", "2027-01-04 00:00:00+00", "0044-03-15 BC"], &["2027-01-04 06:00"]),
            (Type::Time, None, &["06:00:00.5", "06:00Z", "6:00 PM"], &["06:00+02", "2027-01-04 06:00"]),
            (Type::Time, Some(0), &["06:00:01"], &["06:00:00.5"]),
            (Type::TimestampTz, Some(3), &["2027-01-04 06:00:00.123+01"], &["2027-01-04 06:00:00.1234+01"]),
            (cents.array().unwrap(), None, &["{1.50,NULL}"], &["{1.5,1.505}"]),
        ];
        for (ty, decimals, kept, changed) in cases {
            let mut table = Table::new(TableId(1), "t", vec![Field { name: "v".into(), ty, nullable: true }]);
            table.precisions.extend(decimals.map(|decimals| (0, decimals)));
            for given in kept.iter().chain(changed) {
                let json = format!(r#"{{"v": "{given}"}}"#);
                assert!(BatchFormat::Ndjson.decode(json.clone().into(), &table, Op::Upsert).unwrap().rows.len() == 1);
                let mut rows = TextRows::new(&table, Op::Upsert);
                rows.push([Ok(Some(*given))].into_iter(), given.len()).unwrap();
                let mut objects = Objects::new(&table, Op::Upsert);
                objects.push(json.as_bytes(), &Notations::plain(None)).unwrap();
                for decoded in [rows.finish(), objects.finish()] {
                    assert_eq!(decoded.malformed.is_empty(), kept.contains(given), "{given} as {ty}: {decoded:?}");
                }
            }
        }
    }

    #[test]
    fn a_bare_number_is_checked_as_what_it_stands_for() {
        let field = |name: &str, ty| Field { name: name.into(), ty, nullable: true };
        let mut table = Table::new(
            TableId(1),
            "t",
            vec![field("at", Type::Timestamp), field("x", Type::Float8), field("r", Type::Float4)],
        );
        table.precisions.insert(0, 0);
        for (json, is_kept) in [
            (r#"{"at": 1799401201000}"#, true),
            (r#"{"at": 1799401201001}"#, false),
            (r#"{"x": 0.30000000000000005}"#, true),
            (r#"{"x": "0.30000000000000005"}"#, false),
            (r#"{"x": 9007199254740993}"#, false),
            (r#"{"r": 7.3245545E25}"#, true),
            (r#"{"r": 5.3854904E25}"#, true),
            (r#"{"r": 5.960464477539063e-8}"#, true),
            (r#"{"r": 1.6777217E7}"#, false),
            (r#"{"r": 0.123456789}"#, false),
        ] {
            let mut objects = Objects::new(&table, Op::Upsert);
            objects.push(json.as_bytes(), &Notations::plain(Some(1_000))).unwrap();
            assert_eq!(objects.finish().malformed.is_empty(), is_kept, "{json}");
        }
    }
}
