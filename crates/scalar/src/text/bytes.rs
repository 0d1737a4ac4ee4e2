//! The text forms of `bytea` and `uuid`.

use deltaflow_model::{Result, Type};

use crate::errors;

/// Appends two lower-case hexadecimal digits for each byte.
pub(crate) fn print_hex(bytes: &[u8], out: &mut Vec<u8>) {
    let digit = |half: u8| b"0123456789abcdef"[usize::from(half)];
    out.extend(bytes.iter().flat_map(|byte| [digit(byte >> 4), digit(byte & 15)]));
}

/// Reads pairs of hexadecimal digits, which may have white space between them.
pub(crate) fn parse_hex(text: &str, out: &mut Vec<u8>) -> Result<()> {
    let mut rest = text.as_bytes().trim_ascii_start();
    while !rest.is_empty() {
        out.push(take_pair(&mut rest).ok_or_else(|| errors::invalid_argument("invalid hexadecimal data"))?);
        rest = rest.trim_ascii_start();
    }
    Ok(())
}

/// Reads the format in which a backslash is doubled, and any byte may be a backslash and three octal digits.
pub(crate) fn parse_escaped(text: &str, out: &mut Vec<u8>) -> Result<()> {
    let mut rest = text.as_bytes();
    loop {
        let (byte, length) = match *rest {
            [] => return Ok(()),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', ..] => {
                ((high - b'0') << 6 | (middle - b'0') << 3 | (low - b'0'), 4)
            }
            [b'\\', ..] => return Err(errors::invalid_text(Type::Bytea, text)),
            [byte, ..] => (byte, 1),
        };
        out.push(byte);
        rest = &rest[length..];
    }
}

pub(super) fn parse_bytea(text: &str, out: &mut Vec<u8>) -> Result<()> {
    match text.strip_prefix("\\x") {
        Some(digits) => parse_hex(digits, out),
        None => parse_escaped(text, out),
    }
}

/// Reads 32 hexadecimal digits, which may be in braces, and may have a hyphen after any group of four.
pub(super) fn parse_uuid(text: &str, out: &mut Vec<u8>) -> Result<()> {
    let invalid = || errors::invalid_text(Type::Uuid, text);
    let mut rest = text.strip_prefix('{').and_then(|inner| inner.strip_suffix('}')).unwrap_or(text).as_bytes();
    for position in 0..16 {
        if position > 0 && position % 2 == 0 {
            rest = rest.strip_prefix(b"-").unwrap_or(rest);
        }
        out.push(take_pair(&mut rest).ok_or_else(invalid)?);
    }
    if rest.is_empty() { Ok(()) } else { Err(invalid()) }
}

pub(super) fn print_uuid(bytes: &[u8], out: &mut Vec<u8>) {
    for group in [0..4, 4..6, 6..8, 8..10, 10..16] {
        out.extend((group.start > 0).then_some(b'-'));
        print_hex(&bytes[group], out);
    }
}

fn take_pair(rest: &mut &[u8]) -> Option<u8> {
    rest.split_off(..2)?.iter().try_fold(0, |byte, &digit| Some(byte << 4 | char::from(digit).to_digit(16)? as u8))
}
