//! `LIKE` and regular expressions. Neither can take exponential time, so the latter have no back-references.

use std::cell::RefCell;
use std::collections::HashMap;
use std::ops::Range;

use deltaflow_model::{Code, Error, Result, Value};
use regex::{Regex, RegexBuilder};

use super::Evaluated;
use super::call::Call;
use super::text::{array_of, check_growth, starts_char};
use crate::{Expr, TextFunction, errors};

pub(super) fn like(any_case: bool, call: &Call<'_>) -> Evaluated {
    let (text, pattern) = (call.reader(0), call.reader(1));
    let literal = literal_like(call.arguments);
    call.strictly(|row| match &literal {
        Some(tokens) => Ok(is_like(text.read(row), tokens, any_case)),
        None => Ok(is_like(text.read(row), &tokenize(pattern.read(row), call.optional(2, row))?, any_case)),
    })
}

pub(super) fn matches(any_case: bool, call: &Call<'_>) -> Evaluated {
    call.map2(|text: &str, pattern: &str| with_regex(pattern, any_case, |regex| regex.is_match(text)))
}

/// What the first brackets match, or else the whole pattern.
pub(super) fn matched<'a>(text: &'a str, pattern: &str) -> Result<Option<&'a str>> {
    with_regex(pattern, false, |regex| Some(regex.captures(text)?.get(usize::from(regex.captures_len() > 1))?.as_str()))
}

/// What each pair of brackets first matches, or else the whole pattern.
pub(super) fn groups(text: &str, pattern: &str) -> Result<Option<Value>> {
    let Some(groups) = with_regex(pattern, false, |regex| regex.captures(text))? else { return Ok(None) };
    let parts: Vec<_> = groups.iter().skip(usize::from(groups.len() > 1)).map(|group| Some(group?.as_str())).collect();
    check_growth(parts.iter().flatten().map(|part| part.len()).sum::<usize>().saturating_sub(text.len()))?;
    array_of(parts).map(Some)
}

/// At `most` so many.
pub(super) fn matches_in(text: &str, pattern: &str, most: usize) -> Result<Vec<Range<usize>>> {
    with_regex(pattern, false, |regex| {
        let next = |last: &Range<usize>| Some(regex.find_at(text, resumption(text, last)?)?.range());
        std::iter::successors(regex.find(text).map(|first| first.range()), next).take(most).collect()
    })
}

/// An empty match divides nothing at either end of the text, or just after another.
pub(super) fn split(text: &str, pattern: &str) -> Result<Value> {
    let (mut parts, mut from) = (Vec::new(), 0);
    for Range { start, end } in matches_in(text, pattern, usize::MAX)? {
        if start < text.len() && end > from {
            parts.push(Some(&text[std::mem::replace(&mut from, end)..start]));
        }
    }
    parts.push(Some(&text[from..]));
    array_of(parts)
}

/// Where the search goes on after a match. Unlike the library's own, PostgreSQL's finds an empty match just after another.
fn resumption(text: &str, last: &Range<usize>) -> Option<usize> {
    Some(last.end + if last.is_empty() { text[last.end..].chars().next()?.len_utf8() } else { 0 })
}

pub(super) fn replace(text: &str, pattern: &str, replacement: &str, flags: &str) -> Result<String> {
    if !flags.chars().all(|flag| "gi".contains(flag)) {
        return Err(Error::new(Code::NotSupported, "regexp_replace takes only the flags g and i"));
    }
    with_regex(pattern, flags.contains('i'), |regex| {
        let (mut replaced, mut copied, mut from) = (String::new(), 0, Some(0));
        while let Some(groups) = from.and_then(|from| regex.captures_at(text, from)) {
            let whole = groups.get_match();
            replaced.push_str(&text[copied..whole.start()]);
            let mut chars = replacement.chars().peekable();
            while let Some(c) = chars.next() {
                match chars.next_if(|&next| c == '\\' && matches!(next, '1'..='9' | '&' | '\\')) {
                    None | Some('\\') => replaced.push(c),
                    Some(group) => replaced
                        .extend(groups.get(group.to_digit(10).unwrap_or(0) as usize).map(|group| group.as_str())),
                }
                check_growth(replaced.len().saturating_sub(text.len()))?;
            }
            copied = whole.end();
            from = resumption(text, &whole.range()).filter(|_| flags.contains('g'));
        }
        Ok(replaced + &text[copied..])
    })?
}

/// Whether a call of one of these functions has a literal pattern that makes sense.
pub(crate) fn is_valid_pattern(function: TextFunction, arguments: &[Expr]) -> bool {
    match function {
        TextFunction::Like | TextFunction::Ilike => literal_like(arguments).is_some(),
        _ => arguments[1]
            .as_text()
            .is_some_and(|pattern| with_regex(pattern, function == TextFunction::MatchesAnyCase, |_| ()).is_ok()),
    }
}

#[derive(Clone, Copy)]
enum Token {
    Byte(u8),
    AnyChar,
    AnyRun,
}

fn literal_like(arguments: &[Expr]) -> Option<Vec<Token>> {
    let escape = if let Some(escape) = arguments.get(2) { Some(escape.as_text()?) } else { None };
    tokenize(arguments[1].as_text()?, escape).ok()
}

fn tokenize(pattern: &str, escape: Option<&str>) -> Result<Vec<Token>> {
    let mut escapes = escape.unwrap_or("\\").chars();
    let (escape, None) = (escapes.next(), escapes.next()) else {
        return Err(errors::invalid_argument("invalid escape string").with_hint("It must be empty or one character."));
    };
    let dangling = || errors::invalid_argument("LIKE pattern must not end with escape character");
    let bytes = |c: char| c.encode_utf8(&mut [0; 4]).bytes().map(Token::Byte).collect::<Vec<_>>();
    let (mut tokens, mut chars) = (Vec::new(), pattern.chars());
    while let Some(c) = chars.next() {
        match c {
            _ if Some(c) == escape => tokens.extend(bytes(chars.next().ok_or_else(dangling)?)),
            '_' => tokens.push(Token::AnyChar),
            '%' => tokens.push(Token::AnyRun),
            _ => tokens.extend(bytes(c)),
        }
    }
    Ok(tokens)
}

/// On a mismatch, lets the latest `%` take one more character. Earlier ones never need to.
fn is_like<'a>(mut text: &'a [u8], mut tokens: &[Token], any_case: bool) -> bool {
    let past_char = |text: &'a [u8]| &text[1 + text[1..].iter().take_while(|&&byte| !starts_char(byte)).count()..];
    let mut retry: Option<(&[u8], &[Token])> = None;
    loop {
        (text, tokens) = match (tokens, text) {
            ([], []) | ([Token::AnyRun], _) => return true,
            ([Token::AnyRun, rest @ ..], _) => *retry.insert((text, rest)),
            ([Token::AnyChar, rest @ ..], [_, ..]) => (past_char(text), rest),
            ([Token::Byte(wanted), rest @ ..], [byte, after @ ..])
                if byte == wanted || (any_case && byte.eq_ignore_ascii_case(wanted)) =>
            {
                (after, rest)
            }
            _ => match retry {
                Some((from @ [_, ..], rest)) => *retry.insert((past_char(from), rest)),
                _ => return false,
            },
        };
    }
}

/// Compiling takes far longer than matching, so each thread keeps the expressions that it has used lately.
fn with_regex<T>(pattern: &str, any_case: bool, apply: impl FnOnce(&Regex) -> T) -> Result<T> {
    const KEPT: usize = 256;
    const MAX_BYTES: usize = 256 << 10;
    thread_local!(static COMPILED: RefCell<[HashMap<String, Regex>; 2]> = RefCell::default());
    COMPILED.with_borrow_mut(|compiled| {
        let compiled = &mut compiled[usize::from(any_case)];
        if let Some(regex) = compiled.get(pattern) {
            return Ok(apply(regex));
        }
        let regex = RegexBuilder::new(&translate(pattern))
            .case_insensitive(any_case)
            .dot_matches_new_line(true)
            .size_limit(4 * MAX_BYTES)
            .dfa_size_limit(MAX_BYTES)
            .build();
        let regex = regex.map_err(|error| match error {
            regex::Error::CompiledTooBig(_) => Error::new(Code::TooLarge, "regular expression is too complex"),
            _ => errors::invalid_argument(format!("invalid regular expression: {}", errors::quoted(pattern)))
                .with_detail(error.to_string()),
        })?;
        if compiled.len() == KEPT {
            compiled.clear();
        }
        Ok(apply(compiled.entry(pattern.to_owned()).or_insert(regex)))
    })
}

/// Respells what PostgreSQL and the library read differently. To the library `\b` is the edge of a word and not a
/// backspace, a brace always begins a count, and brackets can nest and intersect.
fn translate(pattern: &str) -> String {
    let (mut spelled, mut rest, mut in_brackets) = (String::new(), pattern, false);
    while let Some(first) = rest.chars().next() {
        let next = rest[first.len_utf8()..].chars().next();
        let same = |length: usize| (length, &rest[..length]);
        let (length, spelling) = match (first, next) {
            ('\\', Some('b')) => (2, r"\x08"),
            ('\\', Some('B')) => (2, r"\\"),
            ('\\', Some('y')) => (2, r"\b"),
            ('\\', Some('Y')) => (2, r"\B"),
            ('\\', Some('m')) => (2, r"\<"),
            ('\\', Some('M')) => (2, r"\>"),
            ('\\', Some('Z')) => (2, r"\z"),
            ('\\', Some('<' | '>')) => (2, &rest[1..2]),
            ('\\', Some(escaped)) => same(1 + escaped.len_utf8()),
            ('[', Some(':')) if in_brackets => same(rest.find(":]").map_or(1, |end| end + 2)),
            ('[', _) if in_brackets => (1, r"\["),
            ('&', _) if in_brackets => (1, r"\&"),
            ('~', _) if in_brackets => (1, r"\~"),
            ('[', _) => {
                in_brackets = true;
                same(["[^]", "[]"].into_iter().find(|start| rest.starts_with(start)).map_or(1, str::len))
            }
            (']', _) => {
                in_brackets = false;
                same(1)
            }
            ('{', _) if !next.is_some_and(|next| next.is_ascii_digit()) => (1, r"\{"),
            _ => same(first.len_utf8()),
        };
        spelled.push_str(spelling);
        rest = &rest[length..];
    }
    spelled
}
