//! `format`, and the quoting of names and literals.

use deltaflow_model::{Result, Type, ValueRef};

use super::call::Call;
use super::check_growth;
use crate::types::TypeFamily;
use crate::{errors, postgres, text};

/// Fills in a template, whose specifiers have the form `%[position$][-][width]type`. A width may be `*` or
/// `*position$`, which takes it from an argument.
pub(super) fn format(template: &str, call: &Call<'_>, row: usize) -> Result<String> {
    let mut out = String::new();
    let mut rest = template;
    let mut last = 0;
    let mut longest = template.len();
    let mut argument = |position: Option<usize>| {
        last = position.unwrap_or(last + 1);
        if !(1..call.columns.len()).contains(&last) {
            return Err(errors::invalid_argument("too few arguments for format()"));
        }
        Ok((call.reader(last).read::<ValueRef<'_>>(row), call.type_of(last)))
    };
    while let Some((plain, after)) = rest.split_once('%') {
        out += plain;
        rest = after;
        if take(&mut rest, '%') {
            out.push('%');
            continue;
        }
        let position = take_position(&mut rest);
        let is_left = rest.starts_with('-');
        rest = rest.trim_start_matches('-');
        let width: i64 = match take(&mut rest, '*').then(|| argument(take_position(&mut rest))).transpose()? {
            None => take_number(&mut rest).map_or(0, |width| width.min(i32::MAX as usize) as i64),
            Some((ValueRef::Null, _)) => 0,
            Some((ValueRef::Word(width), ty)) if TypeFamily::of(ty) == TypeFamily::Integer => width,
            Some((width, ty)) => {
                let width = text::to_string(width, ty);
                width.trim().parse().map_err(|_| errors::invalid_text(Type::Int4, &width))?
            }
        };
        let kind = ['s', 'I', 'L'].into_iter().find(|&kind| take(&mut rest, kind));
        let kind = kind.ok_or_else(|| errors::invalid_argument("a specifier of format() must end in s, I or L"))?;
        let (value, ty) = argument(position)?;
        let text = text::to_string(value, ty);
        longest = longest.max(text.len());
        let text = match (kind, value) {
            ('I', ValueRef::Null) => {
                return Err(errors::invalid_argument("null values cannot be formatted as an SQL identifier"));
            }
            ('I', _) => postgres::quoted(&text),
            ('L', ValueRef::Null) => "NULL".into(),
            ('L', _) => quote_literal(&text),
            _ => text,
        };
        let padding = (width.unsigned_abs() as usize).saturating_sub(text.chars().count());
        check_growth((out.len() + text.len()).saturating_add(padding).saturating_sub(longest))?;
        let padding = " ".repeat(padding);
        out.extend(if is_left || width < 0 { [text, padding] } else { [padding, text] });
    }
    Ok(out + rest)
}

/// The text as an SQL literal.
pub(super) fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\'', "''").replace('\\', "\\\\"))
}

fn take(rest: &mut &str, wanted: char) -> bool {
    rest.strip_prefix(wanted).map(|after| *rest = after).is_some()
}

fn take_number(rest: &mut &str) -> Option<usize> {
    let (digits, after) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
    let number = digits.parse().ok()?;
    *rest = after;
    Some(number)
}

/// Takes a number only if `$` follows it.
fn take_position(rest: &mut &str) -> Option<usize> {
    let mut after = *rest;
    let position = take_number(&mut after).filter(|_| take(&mut after, '$'))?;
    *rest = after;
    Some(position)
}
