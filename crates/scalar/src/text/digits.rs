//! `to_char` of a number: `9` and `0` for digits, `,` and `.`, `FM` in front, and signs such as `$` or `%` around them.

use deltaflow_model::{Code, Error, Result};

use crate::numeric::{Numeric, Rounding};

/// Fails if no number could be printed by `template`.
pub(crate) fn check_number_template(template: &str) -> Result<()> {
    format_number(Numeric::new(0_i64, 0), template).map(drop)
}

pub(crate) fn format_number(number: Numeric, template: &str) -> Result<String> {
    let (is_tight, template) = match template.split_at_checked(2) {
        Some((mode, rest)) if mode.eq_ignore_ascii_case("fm") => (true, rest),
        _ => (false, template),
    };
    let Template { prefix, whole, fraction, suffix } = Template::parse(template).ok_or_else(|| {
        Error::new(Code::NotSupported, "to_char of a number knows only 9, 0, a comma, a point, and FM in front")
    })?;
    let rounded = number.round(fraction.as_ref().map_or(0, String::len) as i32, Rounding::Nearest);
    let sign = if rounded.is_negative() {
        "-"
    } else if is_tight {
        ""
    } else {
        " "
    };
    let mut printed = Vec::new();
    rounded.abs().print(&mut printed);
    let printed = String::from_utf8(printed).expect("digits are text");
    let (digits, decimals) = printed.split_once('.').unwrap_or((&printed, ""));
    let digits = digits.trim_start_matches('0');

    let Some(blanks) = whole.bytes().filter(u8::is_ascii_digit).count().checked_sub(digits.len()) else {
        let places = whole + &fraction.map(|fraction| format!(".{fraction}")).unwrap_or_default();
        return Ok([prefix, sign, &places.replace(['9', '0'], "#"), suffix].concat());
    };
    let decimals = fraction.map(|fraction| {
        let needed = decimals.trim_end_matches('0').len().max(fraction.trim_end_matches('9').len());
        if is_tight { &decimals[..needed] } else { decimals }
    });
    // Leading zeros are left out, as far as the first `0` of the template.
    let mut padded = std::iter::repeat_n('0', blanks).chain(digits.chars());
    let mut shown = String::new();
    for place in whole.chars() {
        let character = if place == ',' { place } else { padded.next().expect("each place has a digit") };
        if !shown.is_empty() || place == '0' || matches!(character, '1'..='9') {
            shown.push(character);
        }
    }
    if shown.is_empty() && decimals.is_none_or(str::is_empty) {
        shown.push('0');
    }
    let margin = " ".repeat(if is_tight { 0 } else { whole.len() - shown.len() });
    Ok([prefix, &margin, sign, &shown, if decimals.is_some() { "." } else { "" }, decimals.unwrap_or(""), suffix]
        .concat())
}

struct Template<'a> {
    prefix: &'a str,
    whole: String,
    fraction: Option<String>,
    suffix: &'a str,
}

impl<'a> Template<'a> {
    fn parse(template: &'a str) -> Option<Self> {
        let is_place = |character: char| matches!(character, '9' | '0');
        let start = template.find(is_place)?;
        let end = template.rfind(is_place)? + 1;
        let prefix = &template[..start];
        let suffix = &template[end..];
        let body = template[start..end].replace(['G', 'g'], ",").replace(['D', 'd'], ".");
        let (whole, fraction) =
            body.split_once('.').map_or((&*body, None), |(whole, fraction)| (whole, Some(fraction)));
        let is_sign = |character: char| !character.is_ascii() || " $%#()+-".contains(character);
        let is_known = whole.chars().all(|character| is_place(character) || character == ',')
            && fraction.is_none_or(|fraction| fraction.chars().all(is_place) && whole.ends_with(is_place))
            && prefix.chars().chain(suffix.chars()).all(is_sign);
        is_known.then(|| Self { prefix, whole: whole.into(), fraction: fraction.map(String::from), suffix })
    }
}
