//! Reads the lengths of time that options and settings take.
//!
//! These are stricter than an `interval` in a query, which passes over stray signs and takes a bare number for seconds.
//! A retention that is misread erases rows for good. See `journal/reading-limits-of-time.md`.

use std::time::Duration;

use deltaflow_scalar::Interval;

/// The most days that each number of consecutive months, below twelve, can have.
const MOST_DAYS: [u64; 12] = [0, 31, 62, 92, 123, 153, 184, 215, 245, 276, 306, 337];

/// Parses an interval in which every number has its unit, and which has no other signs than an interval is printed with.
pub(crate) fn interval(text: &str) -> Option<Interval> {
    let is_plain = |sign: char| sign.is_ascii_alphanumeric() || sign.is_ascii_whitespace() || ".:+-,".contains(sign);
    // Only the last number can lack a unit, unless it is a time such as `1:30`.
    let last = text.trim_ascii_end().rsplit(|sign: char| sign.is_ascii_whitespace()).next()?;
    let has_unit = last.ends_with(|sign: char| sign.is_ascii_alphabetic()) || last.contains(':');
    text.parse().ok().filter(|_| has_unit && text.chars().all(is_plain))
}

/// Parses an [`interval`], and returns the longest that it can last. So a month is 31 days, and a year 366. It is `None`
/// if that is negative, or if the months are.
pub(crate) fn longest(text: &str) -> Option<Duration> {
    let (interval, years) = without_odd_years(text)?;
    let days = most_days(interval.months.try_into().ok()?) + (366.0 * years).ceil() as u64;
    let days = interval.days.checked_add(days.try_into().ok()?)?;
    Interval { months: 0, days, ..interval }.span().try_into().ok().map(Duration::from_micros)
}

/// An interval rounds a fraction of a year to whole months, also downwards. This returns the interval without the fractions that
/// it would round, and the years that those come to.
fn without_odd_years(text: &str) -> Option<(Interval, f64)> {
    interval(text)?;
    let mut text = text.to_owned();
    let mut years = 0.0;
    let is_digit = |sign: char| sign.is_ascii_digit();
    for point in Vec::from_iter(text.rmatch_indices('.').map(|(point, _)| point)) {
        let before = &text[..point];
        let after = text[point + 1..].trim_start_matches(is_digit);
        let months_with = |number| interval(&format!("{}{number}{after}", before.trim_end_matches(is_digit)));
        let unit_months = months_with(1).zip(months_with(0)).map_or(0, |(one, none)| one.months - none.months);
        let months = text[point..text.len() - after.len()].parse().unwrap_or(0.0) * f64::from(unit_months);
        if unit_months >= 12 && (months - months.round()).abs() > 1e-9 {
            years += months / 12.0;
            text = format!("{before}.0{after}");
        }
    }
    Some((interval(&text)?, years))
}

/// The most days that so many consecutive `months` can have, or a day or so more.
pub(crate) fn most_days(months: u64) -> u64 {
    let years = months / 12;
    365 * years + years.div_ceil(4) + MOST_DAYS[months as usize % 12]
}

/// Parses a timeout. As in PostgreSQL's settings, a bare number is of milliseconds.
pub(crate) fn timeout(text: &str) -> Option<Duration> {
    let Ok(millis) = text.trim_ascii().parse::<f64>() else { return longest(text) };
    (0.0..=u32::MAX.into()).contains(&millis).then(|| Duration::from_millis(millis.round_ties_even() as u64))
}

#[test]
fn a_fraction_of_a_year_is_never_rounded_down() {
    let spans = ["0.04 years", "0.2 years", "1.2 years", "1.5 years", "P0.2Y", "0.01 decades 2 days", "2.5 days"];
    assert_eq!(spans.map(|text| longest(text).unwrap().as_secs() / 86_400), [15, 74, 440, 550, 74, 39, 2]);
}
