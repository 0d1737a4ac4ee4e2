//! Functions of `bytea`.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use deltaflow_model::{Code, Error, Result, Type};
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use super::call::Call;
use super::{Evaluated, check_growth};
use crate::text::bytes::{parse_escaped, parse_hex, print_hex};
use crate::{BytesFunction, errors, text};

pub(super) fn apply(function: BytesFunction, call: &Call<'_>) -> Evaluated {
    use BytesFunction::*;
    match function {
        Substring => call.strictly(|row| {
            let bytes: &[u8] = call.reader(0).read(row);
            let start: i64 = call.reader(1).read(row);
            let before = |position: i64| (position - 1).clamp(0, bytes.len() as i64) as usize;
            match call.optional::<i64>(2, row) {
                None => Ok(&bytes[before(start)..]),
                Some(length @ 0..) => Ok(&bytes[before(start)..before(start + length)]),
                Some(_) => Err(errors::invalid_argument("negative substring length not allowed")),
            }
        }),
        Position => call.map2(|bytes, part| memchr::memmem::find(bytes, part).map_or(0, |at| at as i64 + 1)),
        Btrim | Ltrim | Rtrim => call.map2(|bytes: &[u8], trimmed: &[u8]| {
            let mut is_kept = [true; 256];
            trimmed.iter().for_each(|&byte| is_kept[usize::from(byte)] = false);
            let is_kept = |&byte: &u8| is_kept[usize::from(byte)];
            let start = if function == Rtrim { 0 } else { bytes.iter().position(is_kept).unwrap_or(bytes.len()) };
            let rest = &bytes[start..];
            if function == Ltrim { rest } else { &rest[..rest.iter().rposition(is_kept).map_or(0, |last| last + 1)] }
        }),
        Encode => call.map2(encode),
        Decode => call.map2(decode),
        ConvertTo => call.unchanged(),
        ConvertFrom => call.map(|bytes| {
            let invalid = |_| errors::invalid_argument("invalid byte sequence for encoding \"UTF8\"");
            text::fit(str::from_utf8(bytes).map_err(invalid)?, Type::Text)
        }),
        Sha(bits) => call.map(|bytes: &[u8]| match bits {
            224 => Sha224::digest(bytes).to_vec(),
            256 => Sha256::digest(bytes).to_vec(),
            384 => Sha384::digest(bytes).to_vec(),
            _ => Sha512::digest(bytes).to_vec(),
        }),
        UuidFrom => call.map2(|entropy: &[u8], call_number: i64| {
            let mut uuid =
                Sha256::new().chain_update(entropy).chain_update(call_number.to_be_bytes()).finalize()[..16].to_vec();
            // Mark it as of version 4 and of the standard variant.
            uuid[6] = uuid[6] & 0x0f | 0x40;
            uuid[8] = uuid[8] & 0x3f | 0x80;
            uuid
        }),
        GetByte => call.map2(|bytes: &[u8], at| Ok(i64::from(bytes[index(at, bytes.len())?]))),
        GetBit => {
            call.map2(|bytes: &[u8], at| index(at, 8 * bytes.len()).map(|at| i64::from(bytes[at / 8] >> (at % 8) & 1)))
        }
        SetByte => call.map3(|bytes: &[u8], at, byte: i64| {
            let mut changed = bytes.to_vec();
            changed[index(at, bytes.len())?] = byte as u8;
            Ok(changed)
        }),
        SetBit => call.map3(|bytes: &[u8], at, bit: i64| {
            let at = index(at, 8 * bytes.len())?;
            if !(0..=1).contains(&bit) {
                return Err(errors::invalid_argument("new bit must be 0 or 1"));
            }
            let mut changed = bytes.to_vec();
            changed[at / 8] = changed[at / 8] & !(1 << (at % 8)) | (bit as u8) << (at % 8);
            Ok(changed)
        }),
        BitCount => call.map(|bytes: &[u8]| bytes.iter().map(|byte| i64::from(byte.count_ones())).sum::<i64>()),
    }
}

fn index(at: i64, count: usize) -> Result<usize> {
    let outside = || errors::invalid_argument(format!("index {at} out of valid range, 0..{}", count as i64 - 1));
    usize::try_from(at).ok().filter(|&at| at < count).ok_or_else(outside)
}

fn encode(bytes: &[u8], format: &str) -> Result<Vec<u8>> {
    /// PostgreSQL ends a line of Base64 after this many bytes of input.
    const LINE_BYTES: usize = 57;
    let mut out = Vec::new();
    match &*format.to_ascii_lowercase() {
        "hex" => print_hex(bytes, &mut out),
        "base64" => {
            for line in bytes.chunks(LINE_BYTES) {
                out.extend(BASE64_STANDARD.encode(line).bytes().chain((line.len() == LINE_BYTES).then_some(b'\n')));
            }
        }
        "escape" => {
            for &byte in bytes {
                match byte {
                    0 | 128.. => out.extend([b'\\', b'0' + (byte >> 6), b'0' + (byte >> 3 & 7), b'0' + (byte & 7)]),
                    b'\\' => out.extend([byte; 2]),
                    _ => out.push(byte),
                }
            }
        }
        _ => return Err(unknown_format(format)),
    }
    check_growth(out.len() - bytes.len()).map(|()| out)
}

fn decode(text: &str, format: &str) -> Result<Vec<u8>> {
    let mut out = Vec::new();
    match &*format.to_ascii_lowercase() {
        "hex" => parse_hex(text, &mut out)?,
        "escape" => parse_escaped(text, &mut out)?,
        "base64" => {
            let letters: String = text.split_ascii_whitespace().collect();
            let invalid = |_| errors::invalid_argument("invalid base64 sequence");
            BASE64_STANDARD.decode_vec(letters, &mut out).map_err(invalid)?;
        }
        _ => return Err(unknown_format(format)),
    }
    Ok(out)
}

fn unknown_format(format: &str) -> Error {
    Error::new(Code::InvalidArgument, format!("unrecognized encoding: {}", errors::quoted(format)))
        .with_hint("Use hex, base64 or escape.")
}
