//! Functions of text. Positions count characters from 1.

use deltaflow_model::{Alphabet, Code, Error, Layout, Result, Type, Value, ValueRef};
use itertools::Itertools;
use md5::Digest;

use super::call::{Call, written};
use super::{Evaluated, format, pattern};
use crate::regex::RegexSource;
use crate::text::{self, first_chars};
use crate::{TextFunction, array, check_range, errors, letters, meter, postgres, work};

/// How much longer than its longest input a function may make a string. A whole chunk of results is held at once, and
/// a few stacked views that each double a string would otherwise exhaust any memory.
pub(crate) const MAX_GROWTH_BYTES: usize = 128 << 10;

pub(super) fn apply(function: TextFunction, alphabet: Alphabet, call: &Call<'_>) -> Evaluated {
    use TextFunction::*;
    let subject = call.reader(0);
    let filler = |argument, row| call.optional(argument, row).unwrap_or(" ");
    let is_trimmed = |character: char, row| {
        let trimmed: &str = filler(1, row);
        work::spend(1 + trimmed.len() / 8);
        trimmed.contains(character)
    };
    let regex = |row| RegexSource::of(function, alphabet, call.reader(1).read(row));
    match function {
        Length => call.map(|text: &[u8]| text.iter().filter(|&&byte| starts_char(byte)).count() as i64),
        OctetLength => call.map(|text: &[u8]| text.len() as i64),
        Lower => call.map(|text: &[u8]| written(move |out| letters::write_lower(text, alphabet, out))),
        Upper => call.map(|text: &[u8]| written(move |out| letters::write_upper(text, alphabet, out))),
        Initcap => call.map(|text| written(move |out| letters::write_initcap(text, alphabet, out))),
        Reverse => call.map(|text: &str| text.chars().rev().collect::<String>()),
        Ascii => call.map(|text: &str| text.chars().next().map_or(0, |first| first as i64)),
        Chr => call.map(character),
        Append => call.map2(|a: &[u8], b: &[u8]| {
            check_growth(a.len().min(b.len()))
                .map(|()| written(move |out| [a, b].iter().for_each(|part| out.extend(*part))))
        }),
        ConcatWs => call.leniently(|row| {
            (!subject.is_null(row))
                .then(|| check_growth(concat_growth(call, row)).map(|()| written(move |out| concat(call, row, out))))
        }),
        Substring => call.strictly(|row| substring(subject.read(row), call.reader(1).read(row), call.optional(2, row))),
        Left => call.map2(|text, count| first_chars(text, counted(text, count))),
        Right => {
            call.map2(|text: &str, count| &text[first_chars(text, text.chars().count() - counted(text, count)).len()..])
        }
        Strpos => {
            call.map2(|text: &str, part: &str| text.find(part).map_or(0, |at| text[..at].chars().count() as i64 + 1))
        }
        StartsWith => call.map2(<[u8]>::starts_with),
        SplitPart => call.map3(split_part),
        Btrim => call.strictly(|row| subject.read::<&str>(row).trim_matches(|c| is_trimmed(c, row))),
        Ltrim => call.strictly(|row| subject.read::<&str>(row).trim_start_matches(|c| is_trimmed(c, row))),
        Rtrim => call.strictly(|row| subject.read::<&str>(row).trim_end_matches(|c| is_trimmed(c, row))),
        Lpad | Rpad => call.strictly(|row| {
            let (kept, padding) = pad(subject.read(row), call.reader(1).read(row), filler(2, row))?;
            Ok(if function == Lpad { padding + kept } else { kept.to_owned() + &padding })
        }),
        Repeat => call.map2(|text: &str, times: i64| {
            let times = times.max(0) as usize;
            check_growth(text.len() * times.saturating_sub(1)).map(|()| text.repeat(times))
        }),
        Replace => call.map3(replace),
        Translate => call.map3(|text: &str, from: &str, to: &str| {
            work::spend(from.len() * size_of::<(char, Option<char>)>() + text.len());
            // The sort is stable, so the first mention of a character is the one that is kept.
            let mut table = Vec::from_iter(from.chars().zip(to.chars().map(Some).chain(std::iter::repeat(None))));
            table.sort_by_key(|&(known, _)| known);
            table.dedup_by_key(|&mut (known, _)| known);
            let translate = |c| table.binary_search_by_key(&c, |&(known, _)| known).map_or(Some(c), |at| table[at].1);
            text.chars().filter_map(translate).collect::<String>()
        }),
        Overlay => call.strictly(|row| {
            let text: &str = subject.read(row);
            let new: &str = call.reader(1).read(row);
            let start: i64 = call.reader(2).read(row);
            let before = substring(text, 1, Some(start - 1))?;
            let end =
                check_range(start + call.optional(3, row).unwrap_or_else(|| new.chars().count() as i64), Type::Int4)?;
            let after = substring(text, end, None)?;
            check_growth((before.len() + new.len() + after.len()).saturating_sub(text.len().max(new.len())))?;
            Ok([before, new, after].concat())
        }),
        Md5 => call.map(|text: &[u8]| format!("{:02x}", md5::Md5::digest(text).iter().format(""))),
        ToHex if call.type_of(0) == Type::Int4 => call.map(|number: i64| format!("{:x}", number as i32)),
        ToHex => call.map(|number: i64| format!("{number:x}")),
        FormatNumber if call.type_of(0).layout() == Layout::Word => {
            call.map2(|float, template| text::format_float(float, call.type_of(0), template))
        }
        FormatNumber => call.map2(text::format_number),
        ToNumber => call.map2(text::scan_number),
        Format => call.leniently(|row| call.present(0, row).map(|template| format::format(template, call, row))),
        QuoteIdent | QuoteLiteral => call.map(|text: &str| {
            let quoted = if function == QuoteIdent { postgres::quoted(text) } else { format::quote_literal(text) };
            check_growth(quoted.len() - text.len()).map(|()| quoted)
        }),
        RegexpFlags => call.map2(crate::regex::with_flags),
        SimilarToEscape => call.map2(pattern::from_similar),
        StringToArray => call.leniently(|row| {
            let present = |argument| call.present(argument, row);
            present(0).map(|text| split(text, present(1), present(2)))
        }),
        RegexpMatch => call.strictly(|row| pattern::groups(subject.read(row), regex(row), call.reader(2).read(row))),
        RegexpSubstr | RegexpInstr => call.strictly(|row| {
            let text: &str = subject.read(row);
            let [start, nth, group] = [2, 3, 4].map(|argument| call.reader(argument).read(row));
            let found = pattern::find(text, regex(row), start, nth, group)?;
            let position = |at: usize| Value::Word(text[..at].chars().count() as i64 + 1);
            Ok(match (call.optional::<i64>(5, row), found) {
                (None, found) => found.map_or(Value::Null, |found| text[found].into()),
                (Some(0), Some(found)) => position(found.start),
                (Some(1), Some(found)) => position(found.end),
                (Some(0 | 1), None) => Value::Word(0),
                _ => return Err(errors::invalid_argument("the end option must be 0 or 1")),
            })
        }),
        RegexpCount => call.strictly(|row| pattern::count(subject.read(row), regex(row), call.reader(2).read(row))),
        RegexpSplit => call.strictly(|row| pattern::split(subject.read(row), regex(row))),
        Matched => call.strictly(|row| pattern::matched(subject.read(row), regex(row))),
        RegexpReplace => call.strictly(|row| {
            pattern::replace(
                subject.read(row),
                regex(row),
                call.reader(2).read(row),
                call.reader(3).read(row),
                call.reader(4).read(row),
            )
        }),
        Like | Ilike => pattern::like((function == Ilike).then_some(alphabet), call),
        Matches | MatchesAnyCase => {
            call.map2(|text, pattern| pattern::matches(text, RegexSource::of(function, alphabet, pattern)))
        }
    }
}

pub(crate) fn starts_char(byte: u8) -> bool {
    byte & 0xc0 != 0x80
}

fn character(code: i64) -> Result<String> {
    let character = u32::try_from(code).ok().filter(|&code| code != 0).and_then(char::from_u32);
    character
        .map(String::from)
        .ok_or_else(|| errors::invalid_argument(format!("{code} is not the code of a character")))
}

/// Computes `concat_ws`: prints the arguments that are not null, with the first argument as the separator.
fn concat(call: &Call<'_>, row: usize, out: &mut Vec<u8>) {
    let present = (1..call.columns.len()).filter(|&argument| !call.reader(argument).is_null(row));
    for (count, argument) in present.enumerate() {
        if count > 0 {
            text::print(call.reader(0).read(row), Type::Text, out);
        }
        text::print(call.reader(argument).read(row), call.type_of(argument), out);
    }
}

/// How many bytes longer than its longest argument the result of `concat_ws` is, not counting words.
fn concat_growth(call: &Call<'_>, row: usize) -> usize {
    let length = |argument| {
        if call.type_of(argument).layout() == Layout::Bytes {
            call.reader(argument).read::<&[u8]>(row).len()
        } else {
            0
        }
    };
    let parts = (1..call.columns.len()).map(length);
    parts.len() * length(0) + parts.clone().sum::<usize>() - parts.max().unwrap_or(0)
}

fn substring(text: &str, start: i64, length: Option<i64>) -> Result<&str> {
    let before = |position: i64| first_chars(text, (position - 1).max(0) as usize).len();
    match length {
        None => Ok(&text[before(start)..]),
        Some(length @ 0..) => Ok(&text[before(start)..before(start + length)]),
        Some(_) => Err(errors::invalid_argument("negative substring length not allowed")),
    }
}

/// How many characters `left` or `right` keeps. A negative `count` keeps all but that many.
fn counted(text: &str, count: i64) -> usize {
    let all = text.chars().count() as i64;
    (if count < 0 { all + count } else { count }).clamp(0, all) as usize
}

fn split_part<'a>(text: &'a str, delimiter: &str, position: i64) -> Result<&'a str> {
    let Some(index) = (position.unsigned_abs() as usize).checked_sub(1) else {
        return Err(errors::invalid_argument("field position must not be zero"));
    };
    let part = match position {
        _ if delimiter.is_empty() => (index == 0).then_some(text),
        0.. => text.split(delimiter).nth(index),
        _ => text.split(delimiter).count().checked_sub(index + 1).and_then(|index| text.split(delimiter).nth(index)),
    };
    Ok(part.unwrap_or(""))
}

/// Computes `string_to_array`. Without a delimiter, the text is split into its characters. A part that equals `null`
/// becomes a null.
fn split(text: &str, delimiter: Option<&str>, null: Option<&str>) -> Result<Value> {
    let element = |part| Some(part).filter(|&part| Some(part) != null);
    array_of(match delimiter {
        _ if text.is_empty() => Vec::new(),
        None => text.split_inclusive(|_| true).map(element).collect(),
        Some("") => vec![element(text)],
        Some(delimiter) => text.split(delimiter).map(element).collect(),
    })
}

/// Builds an array from the parts of one text, unless it would be too much larger than that text.
pub(super) fn array_of(parts: Vec<Option<&str>>) -> Result<Value> {
    check_growth(2 * parts.len())?;
    Ok(array::of(parts.into_iter().map(|part| part.map_or(ValueRef::Null, |part| ValueRef::Bytes(part.as_bytes())))))
}

/// Returns the part of `text` that fits in `length` characters, and the padding that fills the rest.
fn pad<'a>(text: &'a str, length: i64, filler: &str) -> Result<(&'a str, String)> {
    let length = length.max(0) as usize;
    let missing = if filler.is_empty() { 0 } else { length.saturating_sub(text.chars().count()) };
    check_growth(missing)?;
    Ok((first_chars(text, length), filler.chars().cycle().take(missing).collect()))
}

fn replace(text: &str, from: &str, to: &str) -> Result<String> {
    if from.is_empty() {
        return Ok(text.to_owned());
    }
    check_growth(text.matches(from).count() * to.len().saturating_sub(from.len())).map(|()| text.replace(from, to))
}

/// Fails if a function would lengthen a string by more than [`MAX_GROWTH_BYTES`], or if the [`meter`] is spent.
pub(crate) fn check_growth(bytes: usize) -> Result<()> {
    if bytes > MAX_GROWTH_BYTES || !meter::spend(bytes) {
        return Err(Error::new(Code::TooLarge, "requested length too large")
            .with_detail(format!("A function may lengthen a string by at most {MAX_GROWTH_BYTES} bytes.")));
    }
    Ok(())
}
