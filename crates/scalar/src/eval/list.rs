//! Evaluates the functions that build the entries of a [list](mod@crate::list) and join them.

use deltaflow_model::{Code, Error, ValueRef};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_128;

use super::Evaluated;
use super::call::{Call, written};
use crate::list::MAX_BYTES;
use crate::{ListFunction, meter};

pub(super) fn apply(function: ListFunction, call: &Call<'_>) -> Evaluated {
    match function {
        ListFunction::Key { descending, nulls_first } => call.leniently(|row| {
            written(move |out| match call.reader(0).read(row) {
                ValueRef::Null => out.push(if nulls_first { b'0' } else { b'2' }),
                ValueRef::Word(word) => write_key(&(word ^ i64::MIN).to_be_bytes(), descending, out),
                ValueRef::Bytes(bytes) => write_key(bytes, descending, out),
            })
        }),
        ListFunction::Digest => call.leniently(|row| {
            let digest = call.columns.iter().enumerate().fold(0_u128, |digest, (argument, _)| {
                let hash = match call.reader(argument).read(row) {
                    ValueRef::Null => 0,
                    ValueRef::Word(word) => xxh3_128(&word.to_le_bytes()),
                    ValueRef::Bytes(bytes) => xxh3_128(bytes),
                };
                xxh3_128([digest, hash].map(u128::to_le_bytes).as_flattened())
            });
            // Each character has six bits, and sorts after the space that ends the keys.
            written(move |out| out.extend((0..128).step_by(6).map(|shift| b'0' + (digest >> shift & 63) as u8)))
        }),
        ListFunction::Entry => call.strictly(|row| {
            let part = move |argument| call.reader(argument).read::<&[u8]>(row);
            // Every key may be the same long string, so those after the first are charged before they are copied.
            meter::spend((2..call.columns.len()).map(|key| part(key).len()).sum()).then(|| {
                written(move |out| out.extend((1..call.columns.len()).flat_map(part).chain(b" ").chain(part(0))))
            })
        }),
        ListFunction::Join => call.map2(|list: &str, separator: &str| {
            let mut texts = list.split_terminator('\0').map(|entry| entry.split_once(' ').map_or("", |(_, text)| text));
            if list.is_empty() || texts.clone().count() * separator.len() > MAX_BYTES {
                return Err(Error::new(
                    Code::TooLarge,
                    format!("a group's list may take at most {} MiB", MAX_BYTES >> 20),
                ));
            }
            Ok(texts.join(separator))
        }),
    }
}

/// Writes a sort key as text: two letters for each byte, and then a terminator that makes a prefix sort before longer
/// values, or after them if the order is descending.
pub(crate) fn write_key(bytes: &[u8], descending: bool, out: &mut Vec<u8>) {
    let (flip, end) = if descending { (0xff, b'z') } else { (0, b'.') };
    out.push(b'1');
    out.extend(bytes.iter().flat_map(|byte| [b'a' + ((byte ^ flip) >> 4), b'a' + ((byte ^ flip) & 15)]));
    out.push(end);
}
